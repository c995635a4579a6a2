# What version 4 added to the cost of a round

**Problem.** The archive must add under 5% to the service CPU of `consortium.json`. On a quiet 32-core machine, with five replicas, 16 shards and one
directory location, it seemed to add 10%. Runs alternated. The first of each version had a busy host (2.87 and 3.21 s), and is left out of the table.

| | 54517a6 | e31a2857 |
| --- | --- | --- |
| Service CPU s a round | 2.67, 2.64 | 2.94, 2.88 |
| Of that, the ledger nodes | 1.72, 1.67 | 1.99, 1.94 |
| Service memory | 13.8 GiB | 19.1 GiB |
| Disk writes a round | 65 MB | 67 MB |
| Overhead p50 | 0.52 to 0.61 s | 0.64 to 0.65 s |

## Method

The diagnosis used a smaller load of the same shape: 1.4M patients, 12 studies with 4 MB models and a 15 s period, 400 transactions a round, and two
directory locations. Both versions ran at the same time, on a machine that other jobs kept at a load of 90 to 170. Samples are `perf` at 299 Hz on the five
ledger nodes for 30 s. Each row is a single pair, and **all four runs failed a latency criterion**, so compare the versions within a row only.

| Version 3, then version 4 | Samples in garbage collection | Service CPU s a round | Service memory |
| --- | --- | --- | --- |
| Before | 174, 1,464 | 3.32, 3.49 (+5.3%) | 3,775, 5,217 MiB (+38%) |
| After | 175, 365 | 4.43, 4.55 (+2.7%) | 3,833, 4,187 MiB (+9%) |

The archive's own goroutines had only about 340 samples before the changes. The collector had gained four times that, at the same number of collections.
So the heap had gained pointers, and a heap profile showed where.

## Changes

| Change | Its own gain, on one node |
| --- | --- |
| Prior spend's templates stay encoded, in one byte slice with an index by hash | The 1.4M objects and 117 MB that they took are gone; 17 MB hold the templates of twice as many patients. They were 93% of the heap's objects. |
| Zstandard's window is 512 KiB, not 4 MiB | 64 MB of history buffers became 8 MB. The library keeps one encoder for each CPU and uses them in turn, so all reach their full size. 210 MB of real segments compress to 0.005% more, in the same time. |
| The ledger's ID is formatted without `fmt` for each request | `checkCall` fell from 0.19% to 0.07% of the samples |
| A segment's buffer starts at its final size | Up to 9 of 16,500 samples; below the noise |

The largest cost was therefore not the archive's. [Prior spend's design](prior-spend-entries.md) counted two bytes for each patient, but not the
templates: a shard has one for each combination of hospitals that share a value, up to 16,384, and each was about ten objects.

## Wrong guesses

- **Large entries are copied, decoded or read again only to be omitted.** Reading the log and omitting the values took 15 samples, and only on leaders.
- **Each object's key exchange and the listing of the fence are expensive.** They took 23 and 14 samples.
- **The gate is expensive for each transaction.** Finding the rules takes 0.15% of the samples.
- **Compression of models, which do not compress, is wasted.** It is, but it took 9 samples: the encoder gives up quickly.

None of these was changed. Two pairs of runs were discarded because the shared host stalled them for 20 to 55 s, and an enrollment of 14M patients was shed as overload in both versions.

## What remains

The archive takes about 310 of 24,300 samples, or 0.04 s a round: 143 in creating and syncing segment files, 111 in reading and sealing segments, and 58 in
models. Segments grow with the cohort, which here is a tenth of the full one. Only fewer writes would lower the first part, and every waiting call would pay for that in latency.

The collector still has twice the samples of version 3, and a node's live heap is about 35 MB larger. The heap profile points to the templates' writes, which
stay in a shard's write buffer until its next checkpoint. We did not confirm that.

## At full size, after the changes

The same command and machine type as at the top, alternating, but this time other tenants took 230 to 1,060 CPU seconds from each run.
**Every run failed both latency limits, and the generator lagged by 1.8 to 8.2 s at p99, so none is a valid figure.** The first two pairs also had one
violation in each run. Its text was not kept; in the earlier run with such a lag it was check 0, for the lag itself.

| Pair | Service CPU s a round: 54517a6, 40938627 | The ledger nodes | Service memory, MiB | Rounds on time |
| --- | --- | --- | --- | --- |
| 1 | 3.41, 3.02 | 2.11, 1.86 | 14,181, 15,212 | 88.8%, 100% |
| 2 | 3.04, 2.93 | 1.85, 1.81 | 14,366, 15,356 | 98.2%, 100% |
| 3 | 2.87, 2.95 | 1.76, 1.86 | 14,424, 14,898 | 100%, 100% |

Memory is now 3% to 7% above version 3's, and was 37% to 40% above it. The CPU's difference is lost in the noise. Only the third pair did equal work, and there it is 2.6%, with
version 3 on the busier host. So the limit of 5% is likely met, but not shown. The runs must be repeated on a quiet host.

[Later profiles at full size](ledger-profile.md#the-archive-and-the-projects) put the archive at about 2% of the service's CPU time.
