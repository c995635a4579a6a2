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
| What a round was, at first | Real attempts, whose simulated clients would use far more CPU than the ledger | A direct transaction over a large set. It loads the shards as a round does, but does not test shedding at Open. |

The figures are from single runs of `--job transactions` with steps of 6 and 12 s, on a machine that other jobs saturated.

The driver is tested against a simulated queue: it passes a bounded one, and reports no goodput and no recovery for an unbounded one.

## Real rounds

`--job rounds` now has 900 studies with evenly spaced slots. An aggregator opens a round only while a client waits, so an operation sends three clients to the next
free slot. One of them names 3M patients. The earlier load is `large-transactions`. Each row is one run, on machines of different speeds.

| Version | Step | Capacity a second | Goodput at 2, 5 and 10 times | Bystanders on time | Verdict |
| --- | --- | --- | --- | --- | --- |
| At first | 60 s | 15.2 | 1.09, 0.55, 0.64 | 45% | **Failed**. Small reservations timed out behind large ones. |
| A reservation waits in proportion to its cost | 30 s | 7.4 | 1.32, 0.98, 0.74 | 87% | **Failed** |
| Small calls start beside large ones | 60 s | 11.1 | 1.18, 0.83, 0.78 | 100% | **Failed** |
| Also one round of each study beforehand (not kept) | 60 s | 11.9 | 1.01, 0.84, 0.67 | | Stopped before its check |
| Instead, repeated shedding records no attempt (not kept) | 40 s | 8.7 | 1.16, 0.61, 0.61 | 93% | **Failed**, at a load average of 95, so it says little |
| The longest wait covers all queued calls (chosen) | 30 s | 7.1 | 1.09, 1.02, 0.91 | 100% | Passed |

The first two runs also reported violations of check 0, because the tap did not know the job's studies. Until the last row, a new call at the head of the queue hid the
older ones' wait, so the gate overestimated the capacity. The chosen version was not run with steps of 60 s. A shed slot still costs a read and two log entries.
A cohort that changed in every round wrote 10 GB in 150 s, so each study keeps its own.

## Version 4

Each column is one run of the five jobs at once, with steps of 60 s, on separate cores of a 32-core machine without other work. No run had a violation, and every bystander's round was on time.

| Job | 75233e30: capacity a second; goodput at 2, 5 and 10 times | f663e669 | Its recovery |
| --- | --- | --- | --- |
| `rounds` | 9.0; 0.84, 0.65, 0.71, **failed** | 9.6; 1.14, 0.98, 0.99 | 5 s |
| `transactions` | 1,303; 1.15, 0.85, 0.90 | 1,151; 1.16, 1.07, 0.90 | None, so it **failed** |
| `reads` | 1,353; 1.04, 0.85, 0.86 | 1,400; 1.47, 1.47, 1.58 | 3 s |
| `enrollment` | 674; 0.99, 0.76, 0.85, **failed** | 520; 0.91, 0.94, 0.94 | 4 s |
| `downloads` | 148; 1.00, 0.81, 0.86, **failed** | 153; 0.88, 0.93, 0.93 | 4 s |

For `rounds`, a shed slot cost about 1.6 ms, and ten times capacity has nine of them for each round. Three changes address that, and were measured only together:

- Only the first of a study's consecutive shed slots leaves an attempt. We had rejected this after one run on a saturated machine. The price is that a round's attempt number no longer counts its lost slots, so a new leader credits fewer of them.
- An opening did not wait for the archive, so a shed one forced no segment. That change was [reverted](three-sites.md#removing-round-trips) after these runs.
- The gate read the clock twice for each of 900 studies at each opening, which was most of its 4% of the profile.

Another 6% of that profile was the archiver visiting every decision group that could ever be added. That came after the first column.

**Nothing was changed for `enrollment` or `downloads`.** In the first run all five jobs dipped in the same minute, and recovered somewhat at a higher load, which points to the host. In the second, a fixed loop on an idle core took 333 to 631 ms,
so a core's speed varies by more than the criterion's 15%. That run also left the core next to each ledger's idle, with `taskset`. One pass of these jobs is therefore weak evidence, and so is one failure.

**The failure of `transactions` is not diagnosed.** At half of capacity its goodput was complete, but the ledger's core was 91% busy (78% in the first run, which recovered in 2 s). Some second in the step's last quarter had over 5% of its operations fail or take over 1.6 s.
