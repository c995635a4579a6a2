# A plain loop as the reference, and batches only from a trace

## Problem

`train_model` ran the caller's code under `vmap` if that agreed with a loop on synthetic rows. 69 models passed, and model testers then
found ten ordinary ones that were silently wrong, by up to 175% of a step or 25 clip norms for one patient. Each differed only for values
that the synthetic rows lacked. More examples would only have made the next miss rarer.

## The loop

| Option | Why not |
| --- | --- |
| A fork for each patient | It isolates everything, but we expected it to cost milliseconds, and it needs Linux and a CPU. |
| A deep copy with rebound closures | Each way to reference the model needed its own rebinding, and a missed one was silent. |
| Always the caller's own objects | Another thread that uses the model would see the round's weights. |

So the loop uses a deep copy only if the copy reaches no original of a copied object, and no tensor has what `deepcopy` drops. Otherwise it
uses the caller's objects, under a lock. Either way it saves the whole graph of objects once in a round, and restores it after each call.
Containers are compared by identity in one pass, and memory with `memcmp`. A storage above 1 MiB is compared only if its version counter
changed or the call used `.data`, `numpy()` or the like, so that a large frozen table costs nothing.

## Batches

A call on synthetic rows is recorded as a straight-line program. Every operation must be on an allowlist, and none may pass a value of a
row or a weight to Python, so the program is the same for any rows of that shape. A batch interprets the program, and the caller's code does
not run at all. Version counters reveal writes through aliases, gradient functions reveal custom backward passes, and a dispatch mode reveals
kernels that TorchScript or an extension starts.

Control flow may depend on the row count, so each count up to 16 has its own trace. Rows get separate slots only if that trace has the
operations of the trace for one row, and each keeps the row dimension apart. The analysis follows that dimension's stride, because
attention merges it with the heads.

The comparison with the loop, the probes for row independence and for random draws, and bisection are gone. The check of position
invariance stays, because equal formulas do not give equal bits. It is still empirical, and sizes are still multiples of 32.

The test of the allowlist found that PyTorch's scalar and SIMD kernels disagree on the derivatives of `elu` and `hardswish` at NaN. A plain
loop has that ambiguity too, so the test's reference pads its input to a multiple of 64, which selects the SIMD kernel as a batch does.
`prod` is left out, because one zero selects another formula for the whole batch, and so is `max` without a
dimension if it has a gradient, because `vmap` does not divide that among ties.

Seed 298 of 600 random compositions differed from the loop, for a patient with the value 10,000 under attention. We first took that for
rounding on both sides, and limited the values to 30. A model tester traced it to the reference: PyTorch's fused attention kernel and its
own formula, which a batch uses, disagree at such scores. The test now runs under `sdpa_kernel(SDPBackend.MATH)`, with no limit on values.

## Cost

Microseconds of CPU time for each patient, before and after, as the median of three rounds of 1,500 patients, or 200 in the loop. Both
versions ran at once, on one thread each of a loaded machine, so differences below 30% mean little. All nine models stay batched.

| Model | One row | Geometric, mean 3 rows | `vectorize=False`, one row |
| --- | --- | --- | --- |
| dense | 151, 129 | 423, 477 | 2,905, 3,067 |
| mlp | 26, 24 | 80, 72 | 683, 932 |
| cnn | 249, 275 | 789, 844 | 1,652, 1,979 |
| cnn2d | 398, 398 | 1,178, 1,167 | 1,466, 1,812 |
| embedding | 19, 18 | 54, 59 | 612, 860 |
| large-embedding | 59, 46 | 130, 236 | 4,657, 4,806 |
| transformer | 566, 556 | 1,227, 1,245 | 4,292, 5,774 |
| lstm | 278, 244 | 471, 696 | 1,899, 1,583 |
| logistic | 6, 5 | 16, 20 | 231, 399 |

The checks before joining took 0.1 to 2.2 s in both. The real cost is for what is no longer batched: patients with more than 16 rows, losses
that index by value, and operations outside the allowlist. Those run at the speed of the last column.
