# Small commands behind large writes

## Problem

`ceiling_4mb.json` on five ledger machines, with disks of 125 MiB/s, released every round on time. Its direct transactions had a p99 of 2.2 s
with 4 cores and 767 ms with 8, against a limit of 250. We had blamed the cores.

A copy with 10 hospitals of one client each, 2% dropouts and 60 s puts about the same bytes through the ledger, with 16 generator cores instead of 360.
It reproduced the tail while the ledger machines were 30 to 40% idle. A separate process on each of them timed three operations:

| Operation | p50 | p99 |
| --- | --- | --- |
| A thread's wake-up | 0.2 ms | 1 to 2 ms |
| A TCP handshake with a peer | 3 ms | 11 to 17 ms |
| A synchronous write of 4 KiB | 0.6 ms | 40 to 80 ms on three machines of five |

The disks wrote half of their quota on average, but a burst beyond it stalled every write for about 80 ms. A shard's checkpoint wrote about 7 MB at once, and
the zeroing of a spare log segment 8 MiB. A transaction needs two or three commits in sequence, each behind any 4 MB entries in its group's log.

## Options

Each figure is one run on the same five virtual machines of 4 cores. Three runs (marked \*) were stopped before their history was checked; the others had no violation.

| Variant | Direct p99, ms | Overhead p99, s |
| --- | --- | --- |
| Before | 825, 590\* | 1.5 |
| An entry for each 1 MiB chunk, and one chunk of a group in flight | 590 | 2.4 |
| Checkpoints and spare segments pause for 30 ms after each megabyte | 263 | 2.1 |
| Both, as a prototype with 25 MB/s for all background writes. Only this checked run passed. | 221 | 1.9 |
| Both, with a chunk leaving the window after 40 ms (chosen) | 235\* | |
| The same with 10 decision groups instead of 4 | 248\* | |

The pauses are nearly all of the gain within one site. The window matters between sites. With 40 ms between every two ledger nodes:

| Variant | Direct p50, p90 | p99 of each 2 s, in the second half | p99 of the run | Commit and release stages, p50 |
| --- | --- | --- | --- | --- |
| Pauses | 335, 538 ms | 548 to 1,054 ms | 1.3 s | 202 and 217 ms |
| Pauses and window\* | 315, 404 ms | 391 to 515 ms | 2.5 s | 359 and 374 ms |

Both runs fail the limit. Their p99 comes from the first 6 s, which were worse with the window; we suspect cold token caches, and did not isolate it.
The median alone exceeds 250 ms. By the code, a transaction then makes four or five round trips between sites and waits for two batches.

## Decision

Both changes stay. The window adds about 0.1 s to a round in one site and 0.3 s on three, which is small beside its period.

A window without the 40 ms bound would carry one chunk in each round trip. It would also keep a slow disk's backlog out of the log, where admission measures it.
A background write pauses at most 32 times, so a large checkpoint takes at most 1 s longer.

The margin to 250 ms is within the variation between runs, and the full workload then **failed** with 469 ms on other machines.
The median is 70 ms on these machines, whose tunnels take a round trip to 3 ms.
