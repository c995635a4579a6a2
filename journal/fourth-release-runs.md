# Runs of version 4

Each comparison alternates two commits on a 32-core machine without other work of ours, with a new seed for each pair. "Wait" is how long its
CPUs waited for the host's, out of about 6,000 s. P is the production topology, and the archive is on from 2bf0dbb5.

    bin/pomona-bench run workloads/consortium.json --seed SEED $P

## The first speed changes, and a count that undid them

e91919f1 has 16-bit uploads, models as steps, gathered leaders, batched transactions and projects. **Every run failed** both latency limits, and e91919f1 also its share of rounds on time.

| Commit, seed | CPU s a round | Ledger | Aggregators | Overhead p99, s | Transactions p99, ms | On time | Wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 54517a6, 7101 | 2.61 | 1.66 | 0.92 | 2.81 | 279 | 100% | 18 |
| e91919f1, 7101 | 4.22 | 3.69 | 0.50 | 4.96 | 10,001 | 98.8% | 2 |
| 54517a6, 7102 | 2.56 | 1.63 | 0.90 | 1.16 | 153 | 100% | 3 |
| e91919f1, 7102 | 4.13 | 3.56 | 0.55 | 11.28 | 10,006 | 95.2% | 56 |
| 54517a6, 7103 | 2.63 | 1.67 | 0.94 | 1.50 | 464 | 100% | 4 |
| e91919f1, 7103 | 4.10 | 3.54 | 0.53 | 6.21 | 10,004 | 97.8% | 3 |

The aggregators' CPU and the WAN traffic (552 to 236 MB) fell as predicted, and the ledger's CPU doubled. Each follower took 360 to 400 s, so the cost was in
applying commands. The [count of denied patients](depleted-cohorts.md) looked up each of them in every hold, which no small run shows, because a small run has few holds.
A feature that seems unrelated to speed needs a full-size run too.

## With that count sampled

c6f704c0 also sends a pass only to the followers that a quorum needs. 2bf0dbb5 is version 4 before any speed work. **Only the last run passed.** The other two of c6f704c0
failed the transactions' limit of 100 ms, and those of 2bf0dbb5 both latency limits.

| Commit, seed | CPU s a round | Ledger | Aggregators | Overhead p99, s | Transactions p99, ms | Disk, MB a round | Wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2bf0dbb5, 7101 | 2.75 | 1.75 | 0.97 | 3.36 | 442 | 68 | 88 |
| c6f704c0, 7101 | 1.67 | 1.11 | 0.53 | 0.67 | 104 | 37 | 3 |
| 2bf0dbb5, 7102 | 2.75 | 1.76 | 0.97 | 4.84 | 4,583 | 67 | 138 |
| c6f704c0, 7102 | 1.84 | 1.25 | 0.57 | 0.55 | 103 | 37 | 61 |
| 2bf0dbb5, 7103 | 2.72 | 1.74 | 0.95 | 4.07 | 3,362 | 67 | 33 |
| c6f704c0, 7103 | 1.74 | 1.17 | 0.55 | 0.49 | 88 | 37 | 8 |

- The leader node takes 335 to 378 s, as much as the four followers together (333 to 372 s). It and the two aggregators, 318 to 341 s, are what remains to cut.
- A round has 3,400 peer messages, 260 syncs and 465 log entries, with its 400 transactions.
- WAN traffic is 234 MB a round. A run has only four rounds of each study, and the first downloads a whole model. Later rounds should take about 177 MB.
- The generator takes 1,082 to 1,186 s, against 1,328 to 1,394 s with 54517a6. That is the client library's gain, and no gain of the service.
- 2bf0dbb5 took 5.5% more CPU than 54517a6 in the median, but the two did not alternate, and its host was busier. The aggregators, which do not write the archive, rose by as much.
  So the [archive's cost](archive-cost.md) is still not isolated at full size.

These runs measure the changes together. Each change's own entry has what it gained alone, where a small run on a shared machine could show that.

## Small transactions

`transactions.json` with seeds 7201 to 7203, 40,000 transactions each. The third pair's host was busy. The verdicts of 9dfda69e's first two runs were not kept.

| | 54517a6 | 9dfda69e |
| --- | --- | --- |
| Ledger CPU a transaction, ms | 4.17, 4.62, 4.83 | 1.31, 1.34, 1.83 |
| Transactions' p99, ms | 29, 32, 133 (**failed**) | 40, not kept, 48 |

## Three sites

`three_sites.json` at 9dfda69e, which still took [a proxy's 502](three-sites.md) for silence, so that a crash after a site's loss could stop every group.
**Both runs failed, and are invalid** for a generator lag of 8 s. A third did not end within 600 s. The logs were not kept.

| Seed | On time | Overhead p99, s | Longest reservation, s | Wait, s | First violation after the lag |
| --- | --- | --- | --- | --- | --- |
| 7201 | 73% | 31 | 230 | 332 | Check 4: transactions ended 225 s after their owner stopped |
| 7202 | 33% | 34 | 406 | 2,095 | Check 3: a hot patient's read had 24,000,000,003 more units committed than prior spend and all known charges |

Neither violation is diagnosed. The second may be commits whose outcome the overloaded checker never learned, or a real double charge.
