# Making the Python trainer fast without coupling patients

This replaces the designs in [python-clipping.md](python-clipping.md), [python-linear-gradients.md](python-linear-gradients.md)
and [python-convolutions-and-padding.md](python-convolutions-and-padding.md). Times are CPU time on one thread of a machine with
a load average of 40 to 260 on 32 cores. Differences below about 20% mean little.

Which models are batched is now decided [from a trace](python-traced-batches.md), not by comparing results.

## Problem

For a dense model of 985,089 parameters and 1,500 patients with a mean of 3 rows, commit 47448c2 took 3.9 to 4.2 s. A plain
float32 loop beside it took 0.64 to 0.75 s. A batch held 12 patients, each row count had its own batches, and hashed positions
left them partly empty. The positions existed because a patient's rounding must not depend on who else is in the round.

## Roofline

A row costs 3 MFLOP for the forward pass and the input gradients, and 2 MFLOP for the weights' sum. One core reached 55 GFLOP/s
in MKL's float32 product, 115 in oneDNN's, and 28 in float64, in each of six layouts and calls. The plain loop therefore needs
91 µs for each row. With a float64 sum the package needs 126 µs through MKL, and 98 µs through oneDNN. It measures 1.2 times the
plain loop, and the float64 product is 57% of its profile.

A float32 sum does not meet the sensitivity bound: at 200,000 patients and 256 rows in a product, its worst-case error is 6 clip
norms. Content-defined groups, which one patient disturbs only locally, would bound that, and so would a random projection that
checks each product. I built neither. The first needs a second level of batching, and the second makes the bound probabilistic.

## Decisions

**Rows, not patients, fill a batch.** `vmap` runs over single rows, so all row counts share batches, and only the loss runs for
each patient. A model that mixes a patient's rows fails a comparison on synthetic rows, and gets one patient in each slot.

**Position invariance is checked, not arranged.** I expected BLAS kernels to round edge rows differently. MKL and oneDNN gave
identical bits under permutation for all 36 shapes tried, and so does every vectorized model in the tests, with PyTorch's AVX-512
or AVX2 kernels. So batches are packed, and a model that fails the check runs one patient at a time. The check is empirical: it
assumes that a different order of operations shows on random values. The same check admits smaller sizes for a round's last
batch. That, with two fewer copies of the sum, took the ratio for a mean of 1.5 rows from 1.7 to 1.3.

**Large per-patient products are formed one at a time.** Microseconds for each patient's norms and sum, given the factors:

| Method | Transformer, 8 layers | 1-D CNN, 3 layers | 2-D CNN, 2 layers |
| --- | --- | --- | --- |
| Stored for 64 patients, all in float32, which breaks the bound | 421 | 244 | 112 |
| Float64 factors for 64 patients | 430 | 361 | 20,978 |
| The same in cache-sized blocks, converted twice | 364 | 305 | 7,074 |
| Float32 products in cache-sized blocks, formed twice | 425 | 375 | 233 |
| One patient's products, converted, clipped and added at once | 247 | 188 | 128 |

My first version stored them and read them twice in float64, and was 1.3 to 1.5 times as slow as Opacus for the transformer and
the 1-D CNN. My second used float64 factors for more layers, which helped the CNN but left the transformer bound by memory
traffic. `_gradient_forms.py` now chooses from the shapes, with costs estimated from these profiles. An embedding's gradient stays
as indexes and rows.

**Processes, not threads.** Elapsed seconds for a round:

| Model | One core | Four threads | One core, later run | Four forked processes |
| --- | --- | --- | --- | --- |
| Dense, 20,000 patients | 3.3 | 1.0 | 3.3 | 1.0 |
| 1-D CNN, 4,096 | 1.7 to 2.0 | 1.8 to 2.0 | 1.1 | 0.4 to 0.5 |
| Transformer, 4,096 | 3.8 to 4.0 | 11 to 13 | 2.9 to 3.4 | 0.9 to 1.0 |
| LSTM, 4,096 | 1.4 to 1.5 | 2.5 to 4.5 | 1.5 to 1.7 | 0.5 |

I had assumed that threads would do, because PyTorch releases the interpreter lock. It does so in every short call, and the
handovers are the likely cost. Spawned processes would need a picklable model and a guarded main module. A fork can inherit a held
lock, so each worker must first compute a synthetic patient.

**Channels-last 2-D convolutions** cut the first pooling layer from 88 to 20 µs for each patient, but gave no measurable gain
overall by themselves. Patches in that layout, the decomposition of self-attention and 16-bit dropout draws came together
with the per-patient products, and were not measured alone.

**Reused float64 buffers.** Converting the dense model's factors allocated 24 MB for each batch, which cost 119,000 page faults for
10,000 patients. Reusing the buffers leaves 9,000, and takes 0.90 of the time (median of 15 paired rounds).

**Without effect on the transformer**, as ratios of time over 31 shuffled rounds: one comparison for a batch's dropout masks, 1.02;
transposing before the split into patients, 0.99; permuting before the attention's `unbind`, 1.01; all three, 0.97; batches of 128,
0.99. We kept none. Opacus took 1.19 in those rounds.

## What is left

The transformer only matches Opacus. Of its 0.81 ms for each patient, 0.29 are the per-patient products, 0.27 the forward pass, of
which dropout masks take 0.10, and 0.17 the backward pass. On a processor where the default BLAS is as fast as oneDNN, the dense
ratio's floor is 1.4.

## Small batches

We first allowed batches of 4, 8 and 16 slots that passed the check of position invariance. A later review tried 48 small models at each
size, with other rows than the synthetic ones. Of the 81 plans that passed below 32 slots, 9 depended on position, by up to 1e-7 of the
clip norm, most of them with a sigmoid. None of 144 did at 32, 64 and 1,024 slots, where no slot is in a scalar remainder loop. More
trials would only make the miss rarer, so every size is now a multiple of 32. A model above 4 MiB a slot runs one patient at a time by default.
