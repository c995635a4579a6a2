# The overhead of convolutions and of padding

## Problem

After [factored gradients](python-linear-gradients.md), the package still added 35 to 44% to PyTorch alone for a convolutional
model, and about 50% for a sparse sample of a dense one. The target is 25%. All times here are process CPU time on one thread of
a saturated machine, where identical runs differ by 20% or more. Differences below about 15 percentage points mean little.

## Profile

**Convolutions.** `vmap` computes weight gradients as one grouped convolution. For the last layer, with 78,848 weights and 33
patches for each patient, that is over 40% of the profile. Microseconds for each patient:

| Layer: output channels, patches | Grouped convolution | Copying the patches | Their product | Norm and sum of the stored gradient | Float64 factors: conversion, norm, sum |
| --- | --- | --- | --- | --- | --- |
| 176, 33 | 238 | 16 | 110, or 82 into one reused buffer | 45 | 15 + 110 + 146 |
| 64, 84 | 67 | 29 | 44 | 10 | 18 + 145 + 81 |
| 32, 183 | 41 | 9 | 20 | 4 | 11 + 269 + 37 |

The first product is 5.2 MFLOP, or 63 µs at the core's peak. Patches gain much only where there are few, and float64 factors,
which solved the dense case, lose everywhere.

**Padding.** The fullest position sets the number of batches. Positions computed for each patient, simulated:

| Batch size | All of 1,500 | Random 150 | Random 1,500 | Random 15,000 |
| --- | --- | --- | --- | --- |
| 21 | 1.02 | 1.74 | 1.22 | 1.08 |
| 43 | 1.03 | 2.30 | 1.36 | 1.12 |
| 64 | 1.07 | 2.73 | 1.51 | 1.15 |
| 125 | 1.08 | 3.73 | 1.77 | 1.24 |

Smaller batches do not help, because a batch of only two patients takes 2.4 to 4.5 ms for the dense model and 7 to 9 ms for the
convolutional one. About half of that is also in the baseline. The rest is spread over many small calls.

**Page faults.** With glibc's defaults, the baseline at one batch size had either no page faults or about 225 for each patient,
depending on the process, and the latter doubles its time. One such run showed the unchanged package at −3%. The comparisons
below therefore set `MALLOC_TRIM_THRESHOLD_=4000000000 MALLOC_MMAP_MAX_=0`, unless stated.

## Changes

Each row compares one change with the state before it, alternating in one process, with 1,500 patients and no agent.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Remove padding before the factors' float64 work, and omit `cat` for a single call | Dense, sparse | +36% | −4% |
| Multiply patches in one batched product, if they are no larger than the weight | Convolutional, full, default allocator | +35% | +7% |
| | Convolutional, sparse | +58% | +48% |
| Form that product for one patient at a time, and clip and add it in float64 | Convolutional, full | 0% | +3% |
| | Convolutional, sparse | +68% | +40% |
| | The same, default allocator | 1,471 µs, 76 page faults | 1,019 µs, none |
| Count convolution weights for two thirds: 64 positions, not 43 | Two full batches, for each position | 873 and 954 µs | 776 and 824 µs |

The last change is neutral for a sparse 1,500 and costs about 6% for a sparse 150, by the padding table. The baselines in this
table stopped at batches of 32 or 64, which flatters both columns. With a real agent and baselines of up to 128 or 256, in three
runs of five rounds:

| All changes | Before | After | Before, default allocator | After, default allocator |
| --- | --- | --- | --- | --- |
| Dense, full | +1 to +51% | −14 to +40% | −8 to +19% | −22 to +4% |
| Dense, sparse | +73 to +98% | +43 to +76% | +27 to +51% | +10 to +64% |
| Convolutional, full | +41 to +79% | +6 to +39% | +30 to +49% | +10 to +33% |
| Convolutional, sparse | +76 to +90% | +25 to +98% | +77 to +110% | +33 to +60% |

Runs of 15 rounds with the default allocator gave −3 to +4% for the full convolutional case and +35 to +47% for the sparse one.
The sparse dense case went from +26% and +33% to +22% and +25%, a much smaller gain than in one process.

## What failed

- **Patches for more layers.** On the sparse sample, two layers gave +52% and all three +44%, against +48% for one. Formed for
  each patient, two layers gave +71% and all three +62%, against +40%.
- **Smaller batches.** Half the size took the sparse dense case from −2% to +11%, and the convolutional one from +56% to +67%.
- **Float64 factors for a convolution with 11 or 22 patches** gave +57% and +53%, against +53% and +45% for the product.
- **One product for each patient in linear layers with many rows.** With 40 rows, +49% became +63% for full batches, and a sparse
  sample did not change. The transformer gained nothing.

## What still misses the target

`docs/hospital/python.md` at commit 47448c2 has the figures. The models other than `mlp` and `cnn` were timed once during
development, and nothing was fitted to them.

- **Sparse samples, few patients and mixed row counts** pay for the forward and backward passes of the padding. Packing the
  batches would restore the [dependence between patients](privacy-review.md#batched-gradients). Without secret sampling the
  roster is public, so positions could come from a patient's rank in it. That was not tried: it weakens the tested invariant, and
  helps neither secret samples nor mixed row counts.
- **Embeddings.** The baseline only fills a table with zeros, in large batches. The package reads it twice, in batches of about
  40. Keeping the gradient as indexes and rows would avoid both, and was not tried.
- **Many rows in a dense model.** The gradients are stored, and `max_batch_row_count` leaves 25 patients in a batch at 40 rows.
- **Tiny models.** A logistic regression's gradient takes about 1 µs, and the package 14 to 25 µs for each patient.
