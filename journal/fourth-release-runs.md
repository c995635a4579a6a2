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

## After the ledger's profile

8fb61a6f has the changes of [the ledger's profile](ledger-profile.md), and an opening that does not wait for the archive, which was [reverted](three-sites.md#removing-round-trips) later.
The host was busy, and its processors lack AVX-512. **Every run failed** the transactions' limit, and those of 54517a6 are also **invalid** for lag.

| Commit, seed | CPU s a round | Ledger | Aggregators | Overhead p99, s | Transactions p99, ms | On time | Generator, s | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 54517a6, 9411 | 3.97 | 2.44 | 1.48 | 10.18 | 3,367 | 75% | 1,575 | 657 |
| 8fb61a6f, 9411 | 1.86 | 1.18 | 0.65 | 0.92 | 140 | 100% | 1,287 | 107 |
| 54517a6, 9412 | 3.01 | 1.84 | 1.14 | 3.08 | 586 | 100% | 1,655 | 105 |
| 8fb61a6f, 9412 | 2.54 | 1.87 | 0.64 | 2.92 | 1,913 | 100% | 1,313 | 261 |
| 54517a6, 9413 | 3.03 | 1.84 | 1.16 | 3.39 | 1,087 | 100% | 1,677 | 109 |
| 8fb61a6f, 9413 | 1.71 | 1.08 | 0.60 | 0.62 | 118 | 100% | 1,190 | 69 |

The medians differ by 1.63 times, against 1.5 for c6f704c0 on a faster host. The spread is larger than that difference, so these runs do not show a gain over c6f704c0.
We did not measure why the ledger took 1.87 s with seed 9412. In an earlier run with much steal time, the leaders spread and it took 1.53 s.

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

A reproduction traced both kinds of violation to [the checker](bugs/unread-commit-counted-as-uncharged.md). [Later runs](three-sites.md#at-full-size) found the causes of the collapse.

## Failover, many hospitals and growth

Single runs of 5f6cc398 on the production topology, without AVX-512. All were valid, and none had a violation.

| Run, seed | Verdict | CPU s a round | Overhead p99, s | Transactions p99, ms | WAN; disk, MB a round | Steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| `consortium_failover.json`, 9423 | Passed, with an overhead of 0.94 s in fault windows | 1.55 | 0.52 | 66 | 199; 41 | 9 |
| `many_hospitals.json`, 9421 | Passed, at 358,600 patients a CPU second | 0.27 | 0.32 | 45 | 6.5; 1.8 | 16 |
| `consortium.json --add-ledger-nodes 5 --grow-decision-groups 8`, 9422 | **Failed** both latency limits, with 99.8% of the rounds on time | 2.84 | 6.88 | 10,011 | 234; 56 | 149 |

The last run shares 32 cores among ten nodes that copy replicas. One run cannot separate the cost of growth from that of its host.

## The last comparison

ba5544d2 has [uploads below 16 bits](rounded-uploads.md), [faster admission of a burst](transaction-tails.md#the-cause), and passes over patients that use AVX2. The processors lack AVX-512.
**Every run of 54517a6 failed**, and its first is invalid. **ba5544d2 failed with seed 8802.**

| Seed | CPU s a round: 54517a6, ba5544d2 | Overhead p99, s | Transactions p99, ms | ba5544d2's WAN; disk, MB a round |
| --- | --- | --- | --- | --- |
| 8801 | 2.85, 1.51 | 3.5, 0.47 | 503, 79 | 211; 36.1 |
| 8802 | 2.74, 2.24 | 2.1, 0.70 | 376, 107 | 211; 40.1 |
| 8803 | 2.64, 2.25 | 1.5, 0.46 | 245, 84 | 211; 39.4 |

In the two expensive runs the leaders stayed spread throughout. A node's load with spread leaders is about 0.25, which was also the threshold for gathering them. 257ca57a raises that to 0.35.

With that change, the same two seeds ran again, without alternation. In both, the leaders spread 2 to 3 s before the load began, at the end of the setup, and gathered 9 to 10 s into it.

| Seed | Verdict | CPU s a round | Overhead p99, s | Transactions p99, ms | WAN; disk, MB a round | Steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| 8802 | **Failed** the transactions' limit | 1.66 | 0.67 | 105 | 211; 36.1 | 33 |
| 8803 | Passed | 1.54 | 0.42 | 77 | 211; 36.5 | 19 |

**The goals of 1.2 s and 50 ms are missed, and that of 0.6 s with seed 8802.** [The profile](ledger-profile.md#the-whole-service-at-full-size) says what remains.
`consortium_failover.json`, `transactions.json`, the whole `uneven.json`, the client's and relay's time, and the overload jobs with steps of 60 s were **not measured** on this code.

With steps of 30 s and the faster admission, `overload --job transactions` ran four times side by side. All recovered, in 1 to 3 s. One **failed** with a goodput of 0.845 at five times its capacity, which was
1,552 a second against 853 to 901 in the others. The ledger's core was 89 to 93% busy at half of capacity, so the earlier failure to recover is neither reproduced nor excluded. `batch-small` passed beside them, with a bystanders' p99 of 174 ms.
