# Measuring overload

## Problem

Goodput fell to zero at five times capacity, and no benchmark could show it: the workloads have a fixed rate, and the ledger's jobs are closed-loop.

## Choices

| Question | Rejected | Chosen |
| --- | --- | --- |
| How to find the capacity | Always trying 16 to 4,096 callers. The search itself overloaded the ledger: "at capacity" the p99 was 9.3 s and no bystander's round was on time, so the memory baseline was that of a collapse. | Skip a caller count whose mean wait would exceed 1 s. The p99 at capacity was then 1.0 s, with every round on time. |
| Where the job runs | In the bystanders' process, whose lag would then include the job's backlog | A child process with its own lag limit. Given one shared core it lagged by over 8 s, and the run was reported invalid. |
| What enrollment enrolls | Only new tokens. At 1,156 calls of 200 a second, a run would add 70M patients, and memory would grow without any overload. | One new token among 199 known ones |
| Which reservations are timed | Every failed transaction, whose polls would exceed the offered load | Up to 10 a second, and all of the bystanders'. At the end no hold may remain, and every balance must match. |
| What a round is | Real attempts, whose simulated clients would use far more CPU than the ledger | A direct transaction over a large set. It loads the shards as a round does, but does not test shedding at Open. |

The figures are from single runs of `--job transactions` with steps of 6 and 12 s, on a machine that other jobs saturated.

The driver is tested against a simulated queue: it passes a bounded one, and reports no goodput and no recovery for an unbounded one.
