# The ledger's profile under the consortium's load

## Problem

After the first speed work of version 4, a round of `consortium.json` cost the ledger 1.11 to 1.25 CPU s, against a goal of 0.7. Transactions had
a p99 of 88 to 104 ms, against 50. Nobody had profiled the full load since leaders were gathered.

**Both goals are still missed.** The changes below removed about 15% of the ledger's CPU time, and the rest of the profile is flat.

## Method

`consortium.json --duration 70` on the production topology, on a 32-core machine without AVX-512, with `perf record -e cpu-clock -F 499 -g` on the
five nodes from second 40 to 60. There is one run of each commit. The first had 8% steal time and **failed** both latency limits; the second passed.
Code that did not change was about 20% faster in the second, so the middle column scales the first by 0.8. Only its difference from the last is a gain.

| CPU ms a second, on all nodes | 53c76b33 | Scaled | 3fe32aff |
| --- | --- | --- | --- |
| Shards: reserving rounds | 1,525 | 1,220 | 849 |
| Shards: settlements and small holds | 423 | 338 | 325 |
| Decision groups' commands | 562 | 450 | 355 |
| Queries, and the coordinator's search for a key | 327 | 262 | 261 |
| RPCs and their handlers | 1,013 | 810 | 746 |
| Raft's loop, log and connections | 1,234 | 987 | 1,040 |
| Go's scheduler and stacks | 668 | 534 | 496 |
| Garbage collection | 459 | 367 | 112 |
| Checkpoints, compactions and large values' writes | 401 | 321 | 268 |
| The archive | 186 | 149 | 138 |
| All, with the rest | 7,060 | 5,648 | 4,811 |
| The report's ledger CPU s a round | 1.40 | | 1.07 |

## Changes

Each gain is the change of its own functions in those profiles, after scaling.

| Change | Its gain, ms a second |
| --- | --- |
| Without AVX-512, a block's deferred changes are transposed eight at a time, and each balance takes one lookup in a table of their sums | 325. In a benchmark, 32 changes of a block take 0.6 ms instead of 1.7. A processor with AVX-512 gains nothing. |
| A busy node's heap grows by half between collections, and its target falls slowly | 255, and nearly all page faults. The service's peak memory was 15.4 GiB, against 13.8 in earlier runs. |
| An opening states how much history its coordinator has searched for the key, so the replicas need no search of their own | 95, and 35 at the coordinator, which searched twice |
| One queue in the client for all groups of a leader, and reused goroutines for a batch's calls | 100. We had estimated 450. |
| The count of exhausted patients takes one hold at a time | 40, with the shortcut for prior spend |
| A short queue of decisions has no map | 15 |
| A tick of 10 ms with two passes, instead of ticks of 5 ms | No CPU time. The median of `transactions.json` fell from 28 to 24 ms, and its p99 from 43 to 37. |
| A transaction waits in the client's queue for at most a quarter of its latency | Twelve callers on two clients reach 89% of their rate on twelve. They reached 67%. |
| Each long apply of a leader has its own worker | Not measured apart |

The search could also have been spared by a Bloom filter of all keys. That needs a scan at each start, and memory that grows with the history, which is when
a search costs most. The stated length needs 32 KiB.

## What failed

- **Listing a bitmap's bits from a table of bytes,** to avoid a slow instruction of some processors, was slower than the present loop on the one that we could time.
- **Short time slices,** tried again because the machine is no longer saturated. One run switched every 0.7 s, on 14 cores with 9% steal time. The p90 was 144 ms
  without them, 237 ms with them in the ledger, and 315 ms with them in the client too. A priority of -10 for both gave 115 ms.
- **The first profile's largest function was in no earlier one.** Those were from a processor with AVX-512. Machines of the same name differ, so profile on both.

## Where a transaction's time goes

In the second run the median was 33 ms, of which 21 for the reservation, and the p99 was 90 ms. A temporary build logged slow steps on the leader. The table
counts the intervals of 20 ms, out of 3,300, in which one such step began.

| At least | 6 ms | 12 ms | 25 ms |
| --- | --- | --- | --- |
| A decision group's command, from its proposal to its result | 2,015 | 548 | 93 |
| A shard's command | 1,671 | 433 | 92 |
| A write of the log | 182 | 16 | 1 |
| A write of a large entry | 223 | 65 | 4 |
| Applying a shard's entry | 98 | 17 | 1 |
| A pass of the loop, from 5 ms | 96 | 14 | 1 |

So no single step is slow. A commit passes about twelve goroutines in two processes, and takes about 6 ms on a machine that also runs the hospitals. A transaction has three, and about 12 ms of
waits for ticks and batches. Eight times a second a commit takes twice as long, which is about the rate of the rounds' large entries, behind which small commands wait.
From second 30 on, the p99 of a second was 44 to 81 ms. Before, while every hospital downloaded whole models, it was up to 201 ms.

A p99 of 50 ms therefore needs fewer commits in sequence, and large values that reach the followers before their entry is proposed. Neither is built.

## Other loads

One run each on the same kind of machine, with under 0.5% steal time and no abandoned transactions. The last two have 300,000 patients and last 10 s.

| | 54517a6 | cf7a45cf |
| --- | --- | --- |
| `transactions.json`: ledger CPU a transaction; p99 | 4.2 to 4.8 ms, in earlier runs | 1.18 ms; 36 ms |
| `uneven.json --duration 40`, whose starts are aligned: service CPU a round | 0.69 s | 0.37 s |
| Its overhead's p99; its transactions' p99 | 1.84 s; 137 ms | 1.37 s; 346 ms, which **fails** its limit of 250 |
| 500 transactions a second of 1 to 1,000 patients | 13.6 ms; 29 ms | 4.4 ms; 32 ms |
| 2,000 a second of 1 to 8 patients, 90% of them exhausted | 3.7 ms; 23 ms | 1.07 ms; 32 ms |

**The failure of `uneven.json` was [diagnosed later](transaction-tails.md).** By calculation, its transactions spend a decision group's unarchived share in 13 ms, so nearly all wait for a
segment of the archive. At an aligned start, that segment also has the sets of 162 rounds. One leader node admits all those rounds, too. A run with cheaper transactions would tell the two apart.

With 3fe32aff, twelve callers on hot keys made 1,640 transactions a second on two clients, and 1,834 on twelve. PostgreSQL 15 made 1,753 after them. **The ratios of 0.94 and 1.05
miss the goal of 1.5.** A transaction is still three commits and two RPCs, in 6.5 ms. Escrow would remove one commit. It was not built, because withdrawals, merges, floors, reads and
restores would each need a rule for allowance that a shard has lent.

A full run of `consortium.json` with cf7a45cf was **invalid**: the host took 16% of the machine, and the generator lagged by 1.6 s. All rounds were on time, without a violation. The
leaders spread under that overload, and a round then cost the ledger 1.53 s and twice the messages. Spreading does not help nodes that share one machine.

## The archive and the projects

Neither can be switched off, and two runs differ by more than either costs, so these are shares of the profiles.

| | Second run: CPU ms a round, and share of the service's 1.70 s | The invalid run: share of the ledger's samples |
| --- | --- | --- |
| The archive: segments, models and the gate | 29 ms, 1.7%. Of that, 8 ms were a loop over groups that do not exist, which is fixed. | 3.0% |
| Grants | 0.8 ms | |
| The count of exhausted patients | 24 ms, 1.4% | 1.7%, with the grants |

The archive's figure lacks its share of garbage collection and scheduling, about 15% more. It meets the limit of 5%. The count is measurable, although its search now ends once a patient's holds cover the cost.

## Roofline

Estimates for one round with its 400 transactions, on five replicas. A core sends a megabyte over TLS in 0.7 ms, receives it in 0.9 ms and hashes it in 0.6 ms.

| Work | Limit, ms | Measured, ms |
| --- | --- | --- |
| Bytes: 6.6 MB from the aggregator, 5.8 MB to it and a reader, and 3.5 MB to each of four followers and five disks | 37 | About 130, with checkpoints |
| The shards' part of the round: a hash, two passes over a delta, and two masked additions, on each replica | 22 | 200 |
| 170 syncs at 100 µs, and their messages | 24 | About 250, with the scheduler |
| 400 transactions at 17 µs in a decision group and 2 µs for each hold, on each replica, and 20 µs in the API | 58 | About 210 |
| 520 reads and polls at 10 µs, and 240 RPCs at 50 µs | 17 | About 120 |
| The collector and the archive | | 50 |
| All | 160 | 960 |

So the ledger is six times its roofline, and no row has more than 0.23 s to give. Small work costs three to ten times its benchmark, because each step
starts on a thread that has just woken, with cold caches. Longer ticks would lower that, and raise the latency that is already too high.

Idle groups still send heartbeats. The [earlier measurement](prompt-followers.md#idle-groups) stands: they are 5% of an idle ledger's CPU time.

## Two tests that failed on a loaded machine

Neither showed a fault of the product. Six processes ran both tests with the race detector on one core.

- The test of archive marks proposed one every 10 ms until the last entry was a mark of all before it. With a commit of over 10 ms, another was always in flight. It now proposes one at a time, and passed in all six.
- `TestLargeValuesReachEmptyReplica` failed in two. In the log that we read, the leader never changed and commits continued. But a command of 2 MB took over 10 s, after which the test queued another copy behind it.
  It now waits for the first. That version was not run on a starved core.

## The whole service at full size

One run of `consortium.json` with seed 601 before the last changes, and one after, on two hosts without AVX-512. Both builds logged each transaction's steps, and `perf` took 30 s of later rounds.
The first passed, at 1.53 CPU s a round. The second **failed** both latency limits in a stall before its profile began. It also had more logging, and the slow narrowing below.

| CPU ms a second | Before | After | Change |
| --- | --- | --- | --- |
| The leader node; the four followers; the aggregators | 2,153; 2,199; 2,233 | 2,084; 2,172; 2,136 | |
| Receiving and adding uploads | 526 | 432 | [13 bits](rounded-uploads.md#below-16-bits) |
| Decoding patient lists | 80 | 42 | An AVX2 kernel |
| The followers' reservations of rounds | 622 | 547 | Those below |
| Of that, ending and starting prepayments | 215 | 174 | Loops for one policy, and for a word of all ones |
| Of that, decoding deltas | 108 | 79 | Listing set bits without BSF. In a benchmark, 7.8 instead of 14.2 µs for a block, and 1.7 instead of 5.6 for an Elias-Fano vector. |
| Of that, counting exhausted patients | 70 | 61 | Overlapping the cache misses |

Together that is 3% of the profile, and less than two runs differ. **The goal of 1.2 s needs 20% more, and no part is that large.** Before the changes, a second had 1,500 ms of applying commands
on five replicas, 1,560 in the kernel, 760 for uploads and models, 630 in Go's scheduler, 460 in allocation and 280 for assigning patients. These overlap.

**One SSE instruction cost more than all of these gained.** For a vector shift, the compiler loaded the count with `MOVQ` in each iteration. Narrowing an upload then took 5.9 ms on the processors without AVX-512,
and 0.18 ms on ours. The generator's CPU time rose from 1,033 to 1,274 s, and is about 1,100 without the shift. Search the disassembly of a new kernel for `xmm` operands of instructions without a `v`.

| A transaction of the first run, mean ms | Lag | To the handler | Tick | Shards | Opening | Response | To the handler | Commit | Response |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All (median 31) | 0.8 | 3.8 | 5.6 | 5.5 | 4.4 | 1.6 | 2.5 | 8.0 | 1.3 |
| The slowest 1% (from 75) | 1.8 | 6.5 | 5.6 | 23.1 | 17.7 | 9.4 | 5.8 | 21.5 | 5.8 |

**The goal of 50 ms is missed even in quiet intervals,** whose p99 is 50 to 60 ms. The slowest transactions are slow in all three commits. In the second run, all of them began within 2 s, in which log writes took up to 128 ms
on the disk that the five nodes share. A third run had the same interval, with twice the usual number of spills of the shards' large values. We suspect a cluster of first rounds, whose sets are whole; that is not shown.

| Tried | Result |
| --- | --- |
| Ticks of 6 ms, unpaced commits and a client delay of 1.5 ms, together | The leaders were spread in that run, and nothing was paced. It **failed**, with a median of 22 ms and a p99 of 42 to 52 ms in its last 20 s, at twice the ledger's CPU time. It says nothing about the three changes. |
| Sending while the leader's own log write is in progress | Hot keys made 1,879 transactions a second instead of 1,994, in one run each |

A hot-key transaction took 1.6, 1.5 and 1.6 ms for its three commits, out of 5.8, with log writes of 0.34 ms. PostgreSQL was not run beside it. At its earlier 1,753 a second, the goal of 1.5 times allows 4.6 ms, so one commit must go.
