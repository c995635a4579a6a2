# Models as quantized steps

## Problem

Each round of `consortium.json` sent its 4 MB model to 60 hospitals, and wrote it on five replicas: 240 of 552 MB of WAN traffic, and 20 of 65 MB of
disk writes. [Tuning the transfers](vector-transfers.md) had ended at a flat profile. But a version differs from the last one by a step that is
mostly privacy noise, so most of the step's 32 bits describe that noise.

## Design

The next version is *defined* as the last one plus a rounded step. The error is made once, by the aggregator, and everyone else computes the same bits and
verifies the same SHA-256 as before. The step is a function of the released sum and of public values, so it costs no privacy. Its scale shows the noise
divided by the noised count, which the variance of the difference between two versions always showed.

The **noise** sets the scale, and the **signal** the width. A scale of 0.15 deviations adds 0.15² / 12 = 0.1875% to the noise's variance. Each block of 512 values then takes the
least bit width that holds its largest level. A block that needs over 22 bits, or has no noise, carries its float32 values.

| Option | Bits for pure noise | Why not |
| --- | --- | --- |
| 8 bits, scaled to each block's maximum | 8 | Adds only 0.005% to pure noise, but its error grows with the signal: at 100 deviations it is 5% of the noise (computed) |
| A power of two as the scale | 6 to 7 | Wastes up to a bit. It is not needed for equal bits: IEEE 754 specifies a product and a sum, if the compiler does not fuse them. |
| **A scale of 8 significant bits, and a width for each block** | **6.05** | Chosen |
| The same with entropy coding | 4.8 (computed, not built) | Saves 9 MB a round more. A range of a step could no longer be found without decoding, and a read from the ledger decodes up to 15 steps. |

The levels are packed in 16 interleaved lanes, so one AVX2 loop decodes every width. Applying a step to 1M parameters took 1.0 to 1.5 ms on a shared machine, with the
allocation and the copy of the file. Rounding added 0.6 ms to the 8.4 ms of an SGD update, and 8 ms with momentum or Adam.

Models of up to 4,096 parameters are not rounded. They fit in an announcement, so nothing would be saved, and their updates keep their bits.

## The optimizer's state

Adam's state was 8 MB a round, over ten times the step. It is now rounded with the same encoder. Its errors accumulate as the noise does, so each moment's scale
follows the noise that *one* round adds to it. The step and the moments each get half of the allowed variance.

The first design stored the second moment itself. On paper, it rounds to zero for a gradient of 0.3 deviations while the first moment does not, and the next step can then be 200 times the
learning rate. Its root has the same absolute noise at every signal, and rounds to zero only long after the first moment. So the state has the roots.

`TestRoundingAddsLittleToTheNoise` measures the noise as the distance between two exact runs. These figures are of 60 rounds with 5,220 parameters, whose padded last block
adds 8% to the bits. The signal is in deviations.

| Optimizer | Signal | Added to a step's noise variance | To the final model's | Bits of the step | Of the state |
| --- | --- | --- | --- | --- | --- |
| SGD | 0; 3; 100 | 0.19% | 0.19 to 0.20% | 6.5; 7.6; 11.9 | |
| Momentum 0.9 | 0; 3; 100 | 0.17% | 0.08% | 6.7; 9.8; 15.2 | 8.5; 10.9; 16.3, from 32 |
| Adam | 0; 3; 100 | 0.13; 0.13; 0.09% | 0.07 to 0.13% | 7.6; 9.8; 15.2 | 22.6; 26.0; 36.8, from 64 |

One case cannot meet the bound. Adam's first step is the sign of the gradient, which has no noise at all where the signal is large. Its error there is under 0.1 learning rates divided by the signal.

Storing the rounded *gradient*, and replaying the optimizer, would make the state free. But every client would then need the state too, and a new one would download three vectors.

## In the ledger

A version is an earlier whole file and up to 15 steps. The state machine only shares and deletes the blobs. The reader computes any range of the file from the same range of each
step, 4 MiB at a time, so its memory does not grow with the model.

| Whole every | Mean write for a version | Mean read for a version |
| --- | --- | --- |
| 1 | 4 MB | 4 MB |
| 8 | 1.16 MB | 6.7 MB |
| **16** | **0.96 MB** | **9.7 MB** |

A write is on five disks, and a read on one. An evaluation's version is whole, because it is pinned and would otherwise keep a chain. A version that a researcher pins does keep its chain: up to 3.8 files' bytes.

`BenchmarkDownloadVersion`, once on a busy machine, read ranges of 1 MiB. With 1M parameters, 15 steps took 81 ms against 78 ms for a whole file. With 8M they took 1.4 s against 0.5 s:
a range reads a whole chunk of every step, and the node's cache has 48 MB.

The ledger no longer hashes a model that arrives as a step, since it would have to rebuild it first. It checks the step's form and its base, and takes the hash from the aggregator.
Every reader verifies that hash, and a restore accepts no other file.

The archive still gets one whole file a minute. Archiving steps would halve those bytes at most, and a restore would then need an unbroken chain of objects.

## Result

With 6 hospitals, 1M parameters and 6 rounds, a hospital downloaded 4 MB once and then 0.757 MB a round. By those sizes, a consortium round has 45 MB of downloads instead of 240.
A run of only four rounds averages 105 MB, because every hospital downloads version 0 whole. The benchmark's version 0 is all zeros, so compressing it would remove that, and would gain
nothing for initial weights that are random. We did not.

A relay used to free its model at the first upload, which saved 16% of its memory. It now keeps the latest file, which the next step needs.

## Toward 32M parameters

A step is then 24 MB, and Adam's state 90 MB. Downloads, ranged reads and replication already work in parts. Three things remain: `ReleaseModel` and `GetCommittedRound` are one message each,
the aggregator holds the decoded sum in float64, and a ranged read should not fetch a whole chunk of each step.
