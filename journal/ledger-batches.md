# The ledger's batches and codecs

## Problem

The hot-key job ran 18,700 transactions a second at a p99 of 59 ms, and the rounds job 57.7M charges. The ceiling's
[fixed load](small-calls.md) took the ledger 2.6 to 3.0 CPUs.

Both jobs are closed loops, so latency sets their throughput. Temporary timers showed where it went.

- A small transaction's four Raft commits took about 4 ms each: 1.5 for the sync, 0.7 to apply a batch and 0.4 behind other batches.
  Each of its two RPCs added about 2 ms. Protocol Buffers took 16% of the CPU.
- A round of 53 ms spent 11 ms between the client and its node, 4 opening, 17 on the shards, 13 admitting and 7 committing.

## Result

Commits 62fdee5 and 58f592b, alternating, on a 32-core virtual machine. "After" includes other work on storage, garbage collection
and wake-ups from the same hours. The host was busy: the machine's CPUs waited 180, 28 and 13 s for it during the "before" runs,
and 100, 19 and 200 s during the "after" runs.

| | Before | After |
| --- | --- | --- |
| Rounds, million charges/s | 49.9, 53.2, 51.6 | 55.0, 61.2, 58.1 |
| Rounds, CPU ms each | 217, 209, 220 | 232, 210, 227 |
| Hot keys, transactions/s | 11,700, 14,300, 17,500 | 16,200, 20,700, 10,600 |
| Hot keys, p99 ms | 105, 75, 81 | 57, 47, 132 |
| Cold keys, transactions/s | 5,600, 12,700, 14,400 | 13,100, 22,000, 7,800 |
| Fixed load, ledger CPUs | 2.62, 2.35, 2.68 | 2.42, 1.75, 2.90 |
| Fixed load, context switches a second | 31,400, 32,200, 32,500 | 28,600, 27,500, 25,300 |

The fixed load here has 200,000 patients, cohorts of 5,000 and no abandoned transactions.

On a quiet host, three runs of 58f592b alternated with PostgreSQL's, after one untimed run. They missed the goal of 60M charges/s,
and cold keys missed the p99 of 50 ms. Three runs of nearly the same code on another quiet host gave 59.4 to 63.3M.

| 58f592b, median and range | Throughput | p99 ms | CPU ms each |
| --- | --- | --- | --- |
| Rounds | 57.4M charges/s (57.3 to 57.6) | 83 (76 to 124) | 230 |
| Hot keys | 26,300/s (25,000 to 26,500) | 44 (42 to 47) | 0.56 |
| Cold keys | 23,500/s (23,400 to 24,100) | 51 (49 to 53) | 0.66 |

The last set alternated 62fdee5 with dd23d8e, without a warm-up, and is the source of the [current figures](first-release-figures.md#ledger).
Every balance was right. The host was busy during the first pair.

| | 62fdee5 | dd23d8e |
| --- | --- | --- |
| The CPUs' wait for the host, s | 347, 5, 1 | 99, 2, 2 |
| Rounds, million charges/s | 31.1, 52.6, 59.3 | 49.0, 65.7, 63.7 |
| Rounds, p99 ms | 225, 74, 69 | 102, 65, 62 |
| Rounds, CPU ms each | 347, 219, 203 | 250, 187, 196 |
| Hot keys, transactions/s | 4,400, 17,400, 19,200 | 18,200, 25,800, 27,000 |
| Hot keys, p99 ms | 377, 64, 57 | 58, 47, 49 |
| Hot keys, CPU ms each | 1.14, 0.60, 0.59 | 0.63, 0.55, 0.54 |
| Cold keys, transactions/s | 5,600, 17,200, 18,100 | 19,900, 25,200, 24,400 |
| Cold keys, p99 ms | 260, 60, 61 | 50.3, 41, 47 |

In the two quiet pairs, hot keys gained 48 and 41%, and rounds 25 and 7%. The difference between 57.4M and 63.7M is not evidence
of a gain since 58f592b: those two commits did not alternate on one machine, and the rounds job lasts only about 3 s.

## Changes

Runs of one build differed by 10% or more, so the smaller gains are uncertain.

| Change | Gain by itself |
| --- | --- |
| A client sends its reads as `BatchReads`, and settlements share the reservations' log entries | With the next two rows: fixed load 2.87 to 2.46 CPUs (one pair, quiet host) |
| Queued decisions are in a slice | Hot keys 13,800 to 14,400 (one pair) |
| The final Admit does not return sets that its proposer has | Not isolated. It saves each replica a copy of the set. |
| Generated codecs for commands and results | Hot keys +4%, +11% and +13% |
| A saturated client sends every 4 ms or at 40 calls, instead of 2 ms or 128, and nodes flush at once | 17,600 and 20,800 to 21,100 and 21,400; p99 67 and 48 to 45 and 44 ms. The code uses a fifth of the interval, and 36. |
| Of that, lifting the limit on small flushes | +5 to 9% in three pairs. The code raises the limit with the rate of calls. |
| Each of three local nodes schedules on 10 of the 32 CPUs | Hot keys +1%, +5% and +16%; fixed load 2.46 to 2.37 CPUs |
| A large debit runs in goroutines of 16 blocks | Rounds +5% and +3% |
| The rounds job collects its own garbage before the timed part | Not isolated |

vtprotobuf's codecs differ from reflection in three ways. They omit a negative zero, accept invalid UTF-8, and accept malformed
unknown fields. Fuzzing found the third: such a hold was saved, and then could not be loaded. So stored and hashed messages keep
reflection, and a state machine checks what it keeps of a command. Codecs for the whole API would be 55,000 lines; three files have them.

## What failed

- **Admitting each shard's answer as it arrives** gave rounds 0 to 6% more throughput for 5 to 14% more CPU, in three pairs.
- **Replicating all parts of an admitted set at once,** before an empty final command, gained nothing measurable.
- **Six CPUs for each node** gave hot keys no consistent gain. Four cut the fixed load to 2.15 CPUs, and are too few for that job.
- **Huge pages** gave rounds 8 and 14% more throughput for 10 and 12% less CPU, and hot keys 8% less CPU. They stay off for the
  [stalls](small-calls.md) that they cause where the first touch of memory is slow.
- **Fewer Raft commits** were not tried. A Reserve must follow its committed Open, and the admitted set must be recorded before
  the caller sees it.

## What remains

The fixed load still makes about 490 log entries, 150 rounds of heartbeats and 380 forwarded batches a second. Its profile is flat.
A longer reservation interval would remove entries in proportion, at that much more latency.

Before these changes, a third of a decision group's apply was the history's index: a B-tree lookup, a Pebble lookup and two B-tree
insertions for each transaction. That code is unchanged.
