# A round's CPU time outside the ledger

## Problem

With `consortium.json` the aggregators took 0.92 CPU s a round, against a goal of 0.45. An update of 1M parameters took a client 15 ms against 10.
[Rounded uploads](rounded-uploads.md) and models as steps remove most of the bytes. This entry is about the rest.

**Unless stated, the figures are from a machine whose host stole 30 to 60% of its time.** They rank costs, and say nothing about latency.

## Where the aggregator's time goes

A profile of 9 studies with the consortium's round, after rounded uploads and before steps. The run was invalid for lag.

| Part | Share | Limit |
| --- | --- | --- |
| Downloads | 35% | Steps send a fifth of the bytes. |
| Uploads and their sum | 18% | Nearly all is AES-GCM, the kernel's copy, two copies in user space and the addition. `crypto/tls` accepts no other cipher implementation. |
| Assigning patients | 15% | See below. |
| Unmasking | 5% | Half is AES. The other half is the first write to the new sum, probably page faults. |
| Decoding and checking patient lists | 4% | One cache miss for every few patients |
| Decoding the sum, and the next model | 4% | |

A run with 100 studies of 20,000 parameters and 30,000 patients isolates the cost of a round's 300 requests: 0.1 CPU s, with a flat profile. System calls were 16% of it, the
collector 10% and the scheduler 8%. That run was invalid for lag too. Seven trustees together take 0.02 s in the whole workload, so they were left alone.

## Assigning patients

Each patient whom several clients name must go to a uniformly random one. The code counted the namings of every patient by rank, and then drew with a branch for each naming.
But most patients are named once. Now one pass marks the shared patients in a second bitset, and only their namings get a rank and a draw, by reservoir sampling without a branch.

`BenchmarkAssignPatients`, then with 4 shards: the fastest and the median of 12 alternating runs, in ms.

| Clients | Namings | Denied | Before | After |
| --- | --- | --- | --- | --- |
| 64 | 3.4M | 5% | 88, 100 | 41, 52 |
| 64 | 3.4M | 90% | 79, 95 | 44, 61 |
| 2,000 | 3.4M | 1% | 129, 205 | 88, 110 |
| 64 | 115,000 | 5% | 5.8, 6.7 | 3.5, 4.5 |

We expected a sixth of the time, not half. What remains is three passes that miss the L1 cache at each naming. Passes over ranges of 65,536 slots might halve it again, and were not built.

## Result

One comparison of the whole `consortium.json` on a quiet machine, at e91919f1, with every change of that commit. The run missed both latency limits, with a ledger defect that was fixed later.

| A round | 54517a6 | e91919f1 | Goal |
| --- | --- | --- | --- |
| Aggregators | 0.92 s | 0.50 to 0.55 s | 0.45 s |
| WAN traffic | 552 MB | 235 MB | 220 MB |
| Load generator, which is no part of the service | 2.2 s | 1.8 s | 1.15 s |

**All three goals are missed.** A quarter of that workload's rounds are a study's first, in which 60 hospitals download a whole model. That is 60 MB of the average round.
Recycling the unmasked sum and the patient lists, which are about a quarter of a round's 30 MB of allocations, was not tried.

## The client

| Part | Share of 12 ms |
| --- | --- |
| Masks, with 17 neighbors | 22% |
| Encoding | 23% |
| The upload | 17% |
| Clipping and adding one gradient | 12% |
| Noise | 10% |

The masks are one AES stream for each neighbor. The graph and the masks' width are shared with version 3, and [narrower masks are unsafe](rounded-uploads.md#options).

**Encoding block by block gained no time.** The client now converts, signs and transforms parts of 512 kB while they are in the L2 cache, finishes the transform in one pass of radix 8, and
quantizes, noises, masks and packs 64 kB at a time. That halves the passes beyond L2, and we expected 2 ms. In three alternating runs a client took 11.7, 13.2 and 12.3 ms before,
and 11.8, 13.2 and 12.2 after, with steps. As in an [earlier attempt](vector-transfers.md#not-kept), the cache misses moved to the next pass.
We kept it for two other properties. A waiting upload takes 2 MB instead of 4, and its recycled buffer never holds an unmasked value.

Skipping the untouched coordinates of an accumulator would spare the load generator much of its encoding. We rejected it, because the time to seal would then depend on the sampling coins.

## The load generator

Before steps, it spent 35% on sealing, 25% on downloads and their hashes, 10% on drawing cohorts and 6% on sending uploads. Its own measurement of each vector was 3%.
So halving it needs a cheaper client. Its gain so far comes from the product's changes, and none from the harness.

## A second profile

60 s of `consortium.json` at 2b8c0f08, on a quiet machine without AVX-512. Half of its rounds are a study's first, so downloads weigh more than in the whole workload. The run missed both latency limits.

| Aggregators | ms a round | Generator | ms a round |
| --- | --- | --- | --- |
| Downloads | 189 | Masks | 311 |
| Uploads and their sum | 121 | Downloads and their hashes | 308 |
| Assigning patients | About 70 | Encoding | 292 |
| Decoding and checking lists | 39 | Noise | 168 |
| Unmasking | 38 | Packing | 156 |
| The collector | 28 | Sending uploads | 142 |
| The next model | 27 | Cohorts and their records | About 175 |
| The scheduler | 27 | Measuring and summing vectors | About 100 |
| All | 643 | All | 1,975 |

**Packing had no AVX2 path**, which no profile on our own machines could show. It has one now: packing 1M coordinates takes 0.6 to 1.0 ms instead of 2.3 to 2.6, and unpacking 16 bits 0.4 instead of 4.1.
A busy aggregator also gets more heap headroom, whose gain was not measured.

The rest does not reach the goals of 0.4 s for the aggregators or half for the generator. The transfers are at the [cost of bare TLS](vector-transfers.md#the-limit-measured), and masks, noise and encoding are the load itself.

| Option for fewer bytes | Saves, of 234 MB a round | Why it was not built |
| --- | --- | --- |
| Compressing a whole model | 60 MB, and about 70 ms at the aggregators | It would meet both figures, but only because the benchmark's first model is all zeros. Random weights would save about a sixth of that, once in a study. |
| Entropy coding of steps | 9 MB, by calculation | Not enough, and every client would pay to decode it. |
| Uploads in 14 bits | 15 MB, by calculation | The rounding would stay under 0.2% for 64 clients. It needs a second packing for the wire, in clients, relays and the checker. It is the first to try. |
