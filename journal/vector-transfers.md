# What a 4 MB transfer costs, and what did not make it cheaper

## Problem

With `consortium.json` the aggregators took 0.87 CPU s a round, against an estimated limit of 0.35 to 0.42 s. At 1M parameters a client took
28.8 ms against a goal of 10, and a relay 11.3 ms against 3. We suspected wake-ups, system calls, the model's hash and separate passes over vectors.
**No change here lowered those totals measurably.** One lowered latency, and one removed a defect.

## Method

The cluster runs use `consortium.json` with 8 or 16 studies, a period of 8 s, 40 s, and 5 or 50 transactions a second, on three replicas, 16 shards,
4 decision groups and 7 trustees. Each had an 8-core AMD EPYC virtual machine to itself, generator included, and the variants alternated. None had a violation.
All but three failed the limit of 1 s on the overhead's p99. Microbenchmarks and `BenchmarkClientRound` ran on a shared 32-core machine unless stated.

## The limit, measured

A temporary program sent 4 MB bodies between two processes through `crypto/tls` and our socket layer, without HTTP, using 12 buffers in turn.
A body cost the sender 3.3 to 3.7 ms, and the receiver 2.8 to 3.1 ms. AES-GCM was 40% of that, copies in user space 18%, and the kernel most of the rest.
The earlier estimates took each primitive's fastest run with warm caches. But one core reads a cold 4 MB in 0.3 to 0.55 ms, with or without huge pages.

| | Bare transfers | Other work that the protocol requires | Sum | Measured |
| --- | --- | --- | --- | --- |
| Aggregators, a round | 390 ms | Addition 30, patients 45, unmasking and the next model 30 | 0.5 s | 0.68 to 0.80 s |
| Relay, a client of 12 | 7.0 ms | Addition 0.8, hash 0.3 | 8 ms | 11.8 to 12.0 ms |
| Client | 6.5 ms | Encoding 3.7, hash 3.0, masks 2.6, accumulation 2.0, noise 1.9 | 20 ms | 25.4 to 32.2 ms |

The third column is from profiles, so it is not a hardware limit. A relay's AES-GCM alone takes about the 3 ms of its goal.
The rest of an aggregator's time is the scheduler (4 to 9%), page faults (2 to 5%), the collector (1 to 2% with 8 studies), and the handling of about 300 requests.

## Kept

**Records are coalesced below every protocol.** Four call sites coalesced TLS records, and HTTP/2, which carries sums and models to the ledger, had none.
Now the socket layer holds each full record until a shorter one ends the write. Two of the call sites were nested for a model download, so a heartbeat
between them was sent out of order, and the client failed with `bad record MAC` and downloaded again.

| 8 studies | Before, four runs | After, three runs |
| --- | --- | --- |
| The aggregators' writes a round | 2,279 to 2,302 | 1,675 to 1,719 |
| Their reads | 3,682 to 3,818 | 4,179 to 4,222 |
| Their CPU s a round | 0.74 to 0.78 | 0.74 to 0.77 |

Those runs coalesced 16 records, which exceed two read buffers by 352 bytes. The product coalesces 31; that step was not timed by itself.

**Prefetches are spread.** At each release, 60 hospitals downloaded the model at once: about 0.6 CPU s for both ends, ahead of every other study's
calls. The aggregator now answers `AwaitModel` over 2 s for a 4 MB model, and over at most a quarter of the time until the next attempt.
With 8 studies, spreading each download separately took the p99 of budget reads from 70–125 ms to 45–57, and the median overhead from 0.33–0.36 s to 0.29–0.31.
It cost the aggregators 6% more CPU, and a quarter more thread sleeps. Those builds also differ in the list decoder below and in the ledger; these differ in nothing else:

| 16 studies, three runs | At once | Each separately | In groups, every 125 ms (chosen) |
| --- | --- | --- | --- |
| Overhead, median, s | 0.64, 0.54, 0.76 | 0.48, 0.51, 0.60 | 0.46, 0.42, 0.77 |
| Overhead, p99, s | 2.19, 1.55, 2.19 | 1.88, 1.80, 1.98 | 1.64, 1.69, 2.15 |
| Budget reads, p99, ms | 293, 268, 471 | 182, 180, 342 | 173, 208, 317 |
| Transactions, p99, ms | 65, 52, 84 | 68, 47, 76 | 53, 50, 96 |
| The aggregators' CPU s a round | 0.69, 0.63, 0.77 | 0.71, 0.72, 0.75 | 0.68, 0.68, 0.80 |

Each variant's third run was invalid for lag. Only the gain for budget reads shows in every run. Groups are our choice on weak evidence.

**A vector kernel decodes patient lists.** `BenchmarkDecodeList`, five alternating runs on the 8-core machine: a round's 3.7M patients take 2.9 to 4.9 ms instead of
11.1 to 14.3 with the gaps of 64 clients, and 4.9 to 6.6 ms instead of 13.4 to 19.2 with those of 2,000. That is about 1% of a round, and needs AVX-512.

## Not kept

| Option | Result |
| --- | --- |
| `SO_RCVLOWAT` of 256 KiB to 4 MiB while a body arrives (`experiments/readwatermark.patch`) | The bare receiver took 3.0 to 3.4 ms, against 2.8 to 3.1. With 1 MiB, the aggregators' threads slept 2,400 times a round instead of 1,700. Loopback already delivers 64 kB at a time; a link with 1,500-byte packets was not measured. |
| Writes of 8 to 31 records, reads of 64 to 512 KiB, or Reno instead of BBR | All within 10% of each other in the bare transfer, with no consistent order |
| SHA-256 of 16 segments at once, from midstates that the aggregator publishes and the client verifies (`experiments/sha256midstates.patch`, the kernel only) | 2.1 to 2.8 ms against 2.9 to 3.3. We expected a quarter of the time. That does not justify our own implementation of the hash that binds the model to the masks. |
| The same for two segments, with the SHA extensions | 2.0 to 2.6 ms against 3.0 |
| Converting, quantizing and clearing within the Hadamard transform's recursion (`experiments/fusedranges.patch`) | Alternating 500 times in one process, at 1M parameters: 3 to 8% slower with ranges of 32 kB, and 2 to 4% faster with 256 kB. The cache misses move to the next pass. |
| Free lists instead of `sync.Pool` for a client's vectors | 22.6, 24.1 and 25.6 ms against 23.9, 24.2 and 25.0 |
| Copying with vector instructions, or loading each cache line first | No faster than `memmove` |

Three options were not built:

- **Joins as differences** would save at most the enrollment check and the decoding, about 3%, and keep 7 MB of lists for each study between rounds.
- **Adding an upload into a copy of the sum while it arrives** would save about 4%, but only if uploads do not overlap. Over real links they do.
- **Prefetching version 0.** A study's first round still downloads within its join window. That is one round of a real study, but a quarter of those in `consortium.json`.

## The collector with 150 studies

Small runs hide it. In 8 s of the whole `consortium.json`, in a run that was invalid for lag, an aggregator collected once a second, for 270 ms of CPU each
time: 10% of its profile. Nearly half of that is scanning roots, mainly the stacks of thousands of long polls. A round allocates about 80 MB, no more than 11 MB in one place.

The decoded sum is now recycled, which saves 8 MB a round, and 0.1 ms of the 2.2 to 2.8 that decoding takes. Its effect on the collector was not measured.
By estimate, twice the heap headroom would save 5% of the CPU time for 0.3 GiB, and calling `AwaitModel` only after the upload would save 2.5%.
