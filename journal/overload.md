# Overload at the ledger

## Problem

With three nodes on one core and 5 s deadlines, commit 47448c2 finished 1,032 transactions a second at its capacity, 146 at twice that
load and none at five times. A node started every call, so all of them expired after their work was done. One reservation passed four
retry loops and a hedge, and a batch that timed out in the router replaced the group's view, which proposed every other call again.
With five equally capped disks, leaders handed over 329 times.

## Design

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| What is limited | The cost in progress. It is self-clocking, and any value in a wide range fills the bottleneck. | A rate, which must be learned again whenever the mix of calls changes |
| The signal | Delays against fixed targets, so no constant describes the hardware | A ratio to the lowest latency seen, whose baseline drifts up under a lasting overload |
| Priorities | Weights of 64, 8 and 1 in one fair queue | A strict order, in which one hospital's transactions stop another's enrollment |
| Rounds | A rate, measured while their calls queue, and a credit for each study | A limit on open rounds. A round is idle for most of its 18 s, so their number says little about the backlog. |
| Silent nodes and large calls | Probe the node, and move the call if the probe fails | A longer hedge delay, which still duplicates exactly when the ledger is slowest |
| The retry budget | Permits for concurrent calls, which also hold back first attempts during an overload | A token bucket for retries alone. At ten times capacity, refusing first attempts is itself a large load. |
| Slow leaders | Compare with the recent peaks of a quorum | Comparing instants, as before: saturated disks stall in turn |

## Measurements

All figures are single runs on a 32-core machine whose load average from other work was 40 to 200. Steps were 6 to 30 s instead of 60 s.
So capacities vary between runs, and only large differences count.

### What failed

| Version | Result | Cause and repair |
| --- | --- | --- |
| One limit, from scheduling and log delays alone | Statement reads kept 56, 49 and 43% of capacity | They waited for a semaphore that no signal showed, and the limit grew to 880 calls. With the median call's duration as a signal: 100, 81 and 80%. Then the semaphore was removed. |
| The limit grew with time | Bystanders' p99 was 4.0 s beside transactions of 1M tokens | Six bodies were being read before the first used any CPU. With growth by finished cost, and tokens resolved 2,048 at a time: 236 ms. |
| Cost by bytes alone | Bystanders had 93% of rounds on time and a p99 of 4.4 s beside the rounds job | A run-encoded set of 1M patients cost as much as five small calls. With patients counted: 100% and 0.7 s. |
| A scheduling target of 4 ms throughout | Bystanders' p99 was 736 ms beside 20,000 small transactions | A target of 1 ms gave 336 ms, and cut the job from 3,030 to 2,100 a second. So the target is short only while one tenant dominates. |
| No reaction before the first measurement | That p99 was still 452 and 1,035 ms | The first 1.2 s filled the idle limit. With a restart from the minimum at a burst: 151 ms. |

### Result

The last run of each job of `pomona-bench overload`. None had a violation, and no reservation outlasted its owner by more than 31.8 s.

| Job | Step | Goodput at 2, 5 and 10 times | Bystanders on time | Memory ratio | Recovery |
| --- | --- | --- | --- | --- | --- |
| Transactions, with an aggregator and a leader killed at 10 times | 16 s | 1.24, 1.58, 1.28 | 100% outside the fault windows | 1.21 | 1 s |
| Statement reads, with a fixed scheduling target of 1 ms | 6 s | 1.30, 0.90, 1.17 | 100% | 1.47 | 1 s |
| Enrollment; **invalid**, because the generator lagged by 318 ms | 30 s | 1.24, 1.21, 1.22 | 100% | 1.21 | 0 s |
| Downloads | 30 s | 0.97, 0.96, 0.96 | 100% | 1.21 | 4 s |
| Rounds, among 4M patients | 24 s | 0.96, 0.94, 0.99 | 100% | 1.12 | 5 s |

On three cores, the bystanders kept all of their rounds. Their p99 was 151 ms beside `batch-small`, and 246 ms beside `batch-large`.
The latter has no margin: three runs before the restart at a burst gave 236, 611 and 469 ms.

Three scaled-down copies of `consortium.json` ran on the production topology, with cohorts of 1M and 4 MB models. **All three are invalid**, because the
generator lagged. None had a violation of checks 1 to 7, or a handover for slowness.

| Studies and cores | Released | Longest time without a release | Fewest releases of a study | Bottleneck |
| --- | --- | --- | --- | --- |
| 60 on 8 shared cores | 102 of 240 | 37 s | 0 | Clients missed their uploads |
| 50, the ledger on one core | 96 of 200 | 31 s | 1 | The ledger, which shed rounds. Their queue fell from 7 s to nothing within 45 s. |
| 50, the ledger on two cores | 37 of 200 | 26 s | 0 | Clients missed their uploads, and the ledger was mostly idle |

In the second run, the polls of 2,314 reservations failed, so their ends are unchecked. `GetTransaction` now has the priority of a commit.

### Batching by load

| Hot keys, three replicas, 3 s | 47448c2 | Without timers |
| --- | --- | --- |
| 1 caller | 50 a second, p50 17 ms | 55, 16 ms |
| 12 callers with a client each | 243, 46 ms, 6.1 CPU s | 455, 25 ms, 13.2 CPU s |
| 512 callers | 4,728, 100 ms | 4,581, 105 ms |

Batches are now as short as the CPU allows, so a moderate load can use more CPU than with timers. With one loop for all of a node's groups as well,
2,000 transactions a second for 20 s on the production topology took 122 ledger CPU s, against 134 at 47448c2.

## Starved retries

On 20 saturated nodes, single reservations were refused until their 30 s deadline. Closed-loop callers collect at the slowest node, which refuses most
attempts at once. A retry had no better odds than a new call, and its backoff made it try less often. A retry now states its age, and a tenant's oldest
call starts first. Ordering by deadline needs no header, but would put a call with a long timeout behind its own hospital's flood.
With 80 simulated callers, 140 calls starved before and none after. One run on 20 nodes then finished all 4,000 transactions, at 68.8M charges/s
with a p99 of 8 s; five of six earlier runs had not finished.

## Reads that did not recover

`overload --job reads` once recovered only after 38 s, and we suspected a change of the round gate. A repeat never recovered, and a trace showed
the core saturated at half of the measured capacity. The read itself had become slower: a statement decoded every unfolded round of the bystanders' studies.

| Version, one run each | Capacity a second | Goodput at 2, 5 and 10 times | Recovery | Verdict |
| --- | --- | --- | --- | --- |
| Before | 1,130 | 1.24, 0.91, 0.80 | None | Failed |
| The charge log is read in place | 1,377 | 1.26, 0.81, 0.87 | 5 s | Failed |
| It is skipped if the balance shows no charge | 1,932 | 1.31, 1.65, 2.00 | 0 s | **Invalid**: over twice the capacity |
| The same, with other changes | 1,271 | 1.47, 1.56, 1.79 | 0 s | Passed |

The job's patients have no charges, so it **no longer exercises the charge log**. A charged patient's statement still grows with the unfolded rounds.
Goodput exceeds the capacity because closed-loop callers saturate only the node that leads two shards.

## Latency without overload

With `consortium.json` on five uncapped machines, ten samples a second found no call waiting in any pool while the load ran, although direct transactions had a p99 of
725 ms. The final downloads did show a defect: a burst of large calls also cut the limit of small calls to its minimum. It now restarts only its own pool.

On one machine, small calls still waited 40 to 120 ms in a run's first second, because after an idle time any load is a burst. Counting a burst only once it
filled a quarter of the idle limit raised the bystanders' p99 beside `batch-small` from 103 to 182 ms, so the strict bound was restored: a flood starts a cost of 64 in all.

## What remains

- Capped disks needed [further changes](slow-disks.md).
- A node sees another node's backlog only in the duration of its own calls, and then names the last resource that it was short of itself.
