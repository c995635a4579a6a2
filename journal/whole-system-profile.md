# One profile of the whole service, and paired processes

## Problem

A round of `consortium.json` cost the service 1.34 to 1.47 CPU s, against a goal of 1.2. Three earlier profiles had ended flat, so this one looked for whole pieces of work to leave out.

**The goal is not reached.** No piece of more than 5% could be left out. The changes below remove 12% of a follower's CPU time and 7% of an aggregator's, in one paired run.
The one full run afterwards had 1.41 s, with a profiler attached and other jobs on the machine, and it **failed** both latency limits.

## Method

The production topology, on a shared 32-core machine with AVX-512. `perf record -e cpu-clock -g` took 30 s of second and third rounds, with the counters of `/proc` and Go's allocation profiles.

Two runs of one binary differ by more than any change here gains. So a comparison is made **within one run**: a script in place of `pomona` starts the new binary for two followers and one aggregator, and the old
one for the rest. Followers apply the same log, and each side has one prompt and one deferred follower. With one binary, the sides' totals still differed by up to 7%, so the gains are read from functions where possible. Aggregators are comparable only if their studies are alike. The leader has no partner.
These runs were stopped after the profile, and have no verdict.

## The profile, at f5860fec

| A round | Leader | Prompt follower | Deferred follower | Both aggregators |
| --- | --- | --- | --- | --- |
| User and kernel time, ms | 418, 85 | 122, 35 | 104, 23 | 372, 106 |
| Reads and writes, calls | 1,190, 845 | 343, 275 | 215, 149 | 1,910, 730 |
| Bytes read and written by those calls, MB | 11, 29 | 4.6, 7.3 | 4.4, 7.5 | 115, 55 |
| Written to disk, MB | 8.4 | 6.6 | 7.1 | |
| Threads put to sleep | 1,170 | 720 | 490 | 1,000 |
| Allocations, and their MB | 323,000, 66 | 87,000, 20 | 70,000, 19 | 53,000, 40 |
| Page faults | 18 | 52 | 40 | 250 |

Another run's report counted 492 log entries, 3,470 messages between nodes and 269 syncs for each round. `perf` found 1,390 ms, in these overlapping parts:

| ms a round | Ledger | Aggregators |
| --- | --- | --- |
| Applying commands, on five replicas; of that, the shards | 283; 200 | |
| Raft's loop, log and connections | 212 | |
| The leader's calls and queries | 192 | |
| Uploads and downloads | | 135 |
| AES-GCM | 13 | 49 |
| Checking and assigning patients | | 91 |
| Go's scheduler, its monitor thread and wake-ups | 108 | 44 |
| Allocation; the collector | 100; 26 | 20; 15 |
| Copies in user space; SHA-256 | 40; 10 | 36; 5 |
| Checkpoints, compactions and large values | 45 | |

The suspects were small. The collector is 3%, hashing 1%, and the polls of the benchmark's readers about 2%. The results that followers encode and discard cost 5 ms.

## Changes

Gains are in ms a round, scaled to five replicas or two aggregators, from each change's own functions in paired processes.

| Change | Its gain |
| --- | --- |
| **All of a busy heap is in huge pages.** See below. | About 5% of the ledger, or 40 |
| A delta's Elias-Fano lists are coded with AVX2 | 14 |
| A bitmap's bits are counted and subtracted with AVX2, and listing them skips empty cache lines | 7 |
| With AVX-512, a block's deferred credits take two table lookups for eight of them, instead of a masked addition for each | 11. In a benchmark, 124 µs instead of 263. |
| A state machine keeps its entered version. Each round's reservation had searched Pebble for it. | 8 |
| The aggregator reads the bits of eight nearby patients with one permutation, marks them with two stores, and keeps shared patients as words | 18 |
| The check of a list skips the indexes in a long run of the enrollment | 2 |
| A lookup reuses Pebble's iterator until the next write. Every direct transaction searches for its key. | 5, from two runs of the leader. In a benchmark with three tables, a fifth of the time. |

| All changes, one run each: CPU ms a second | Two old followers | Two new | Old aggregator | New |
| --- | --- | --- | --- | --- |
| `consortium.json` | 1,140 | 1,000 | 1,060 | 985 |
| `many_hospitals.json` | 1,000 | 910 | 905 | 990, with 15% more allocations, so probably more clients |
| `uneven.json` | 1,450 | 1,400 | 645 | 575, with 24% fewer bytes |

Without the change of the pages, `consortium.json`'s followers gained 7%. Cohorts whose slots are scattered gain little at the aggregator, and lose nothing in `BenchmarkAssignPatients`.

### Huge pages

The ledger and the aggregator asked for huge pages, but 15 to 35% of their resident memory had none. The advice began after the heap's first 50 to 110 MB, and the runtime prefers the lowest free address.
It also returns parts of huge pages, which come back as small ones. Now the advice covers the heap's whole mapping, and every 20 s a busy process collapses its heap up to the collector's target. A node of `consortium.json` then has under 2% in small pages.

We first did that from outside, to two followers of a running cluster. Their CPU time relative to their partners, in windows of 6 or 7 s:

| | Before | The executable collapsed | The heap collapsed |
| --- | --- | --- | --- |
| `transactions.json` | 1.04, 0.93, 1.01, 1.07 | 1.01, 1.01, 1.04, 1.02 | 1.01, 0.95, 0.96, 0.96, with the runtime's own mappings |
| `consortium.json` | 1.02, 0.96, 1.04 | | 0.96, 0.92, 0.97 |

**It costs** 2 to 22 ms of CPU time in each 20 s, and a thread that touches a page waits while that is copied. It can also keep pages that the runtime believes it has returned, up to the heap's highest target.
Resident memory was the same with `consortium.json`, and 12 and 16% higher for the two followers with `many_hospitals.json`.

**It may also cost latency, which is not settled.** In a later run on a host with 4.5% steal time, 17 of 30 collapses took 59 to 656 ms of wall time. In another, of 120 s, transactions stalled near seconds 14, 34 and 54, and near 26, 46 and 66.
That run **failed** with p99s of 2.6 s for transactions and 4.6 s for the overhead, although its last 50 s had 30 to 70 ms. One pair of runs of 60 s did not confirm the suspicion: both **failed**, with 118 ms
with the periodic collapse and 181 ms without it, at 6.7% steal time. The collapse also ignores `GOMEMLIMIT`: under 256 MiB, a model tester saw a peak of 279 MiB instead of 254.

**So the periodic collapse was removed,** and only the advice stays. A stall of a leader costs more than the 3% of a round's CPU time that the collapse gained. It is `experiments/periodiccollapse.patch`.

## What failed

- **Huge pages for the executable** gained nothing, as the table shows. We had expected misses of the instruction TLB to explain why small calls cost several times their benchmark.
- **Collapsing the runtime's own mappings** after the heap showed no further gain.
- **Elias-Fano coding in the 16-bit lanes of a word,** which needs no vector instructions, decoded in 34 µs instead of 55, and encoded no faster. With AVX2, both together take about 45 instead of 150.
- **Collecting each word's namings without a branch** was no faster than a store for each patient, and slower for scattered ones. A branch for each eight nearby patients is predictable, and halves the instructions.
- **One table of credit sums** was recomputed whenever the policy changed, and balances of alternating policies took 1.6 times as long as before. With 16 tables they take half.
- **Reused goroutines for `callmux`'s calls** showed no gain in paired processes.

## What stands in the way

The full run after the changes, at 8c042189, cost the ledger 0.95 s and the aggregators 0.44. It had no violation, a p99 of 291 ms for transactions and 1.09 s for the overhead. It also had 361 syncs and 4,260 messages a round,
a third and a quarter more than the report above. The machine was less busy than during the first profile, and the ledger's threads slept 5,260 times a round instead of 3,580. We did not find out whether that is the cause.

| What remains, ms a round | | Why |
| --- | --- | --- |
| Raft's loop, log and connections | 189 | It follows the number of entries and passes. Fewer of them mean longer ticks, and the transactions' p99 is already too high. |
| Applying commands | 192 | No function has more than 12. |
| The leader's calls and queries | 165 | About 350 RPCs and 400 transactions, each with cold caches |
| The scheduler and wake-ups | 153 | Each hand-off between goroutines wakes a thread. More timer slack for the monitor thread could save about 10, and would delay goroutines behind a sync. It was not tried. |
| Allocation and the collector | 132 | 660,000 objects. No site has more than 4% of the leader's. |
| Uploads and downloads | 126 | [Bare TLS](vector-transfers.md#the-limit-measured). A record layer with VAES and without two copies would save about 60, and we [want none of our own](request-cost.md#what-failed-or-was-left). |
