# Deciding before joining, without reading one patient

The test of uniformity and the bisection below have since been [removed](python-traced-batches.md), and so has [all of the timing](python-explicit-contract.md).

## Problem

At commit 47448c2, `train_model` learned that a model failed only inside a round, when patients were already charged. It then
counted them as zero. One invalid label made a round 300 times as slow, one extra row moved a seeded dropout model's sum by 32 clip
norms, and activation checkpointing gave a gradient with 133% error. The obvious remedy, a trial on the real rows, would let one
patient's records decide whether the hospital takes part.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| How do the round's weights reach the model? | A deep copy, whose closures are rebound to it and whose state is restored after each call | `functional_call` restores the caller's weights before checkpointing recomputes, and mishandles shared modules. |
| How is dropout decoupled? | A stream for each patient, from the round's key and the ledger index | A secret seed bounds the effect only in distribution, which no test can show. |
| How does the hash cover frozen tensors? | Their digest is the name of a one-value tensor | A new field of the specification, which released agents refuse. An empty tensor, which they refuse too. |
| How is a failing patient found? | Bisection, of the loss alone where that failed | Screening everyone before joining costs 100 rounds at a sampling rate of 1%, and misses failures that depend on the weights. |
| How is a large patient bounded? | Growing prefixes, each timed to predict the next | A fixed row limit is too high for a large model and needlessly low for a small one, and misses one long sequence. |
| How many rows does the estimate assume? | The declared `row_counts`. Otherwise one, and with a secret sample as many as fit the window, at which every patient is then cut. | See below |

## Removing the statistics

The first version read four statistics of the real rows. Each was coarse, but a function of the data that is not constant has
neighboring datasets on which it differs, and we had no bound for those.

| Statistic | Replacement | Cost |
| --- | --- | --- |
| Trimmed mean row count | A row limit computed from synthetic rounds, so that the estimate holds for any row counts. At a sampling rate of 1 there is no limit, because a late client is not charged. | Patients above the limit contribute their first rows, although the round might have had time for all. |
| Whether most of 64 patients raise | Nothing. One patient changed the probability of joining by up to 3%. | A dataset whose labels are all invalid joins and is charged. `measure_round` and each round's warning count those patients. |
| Most common shapes | A `TensorDataset`'s columns, `example_item`, or the test below | A dataset without common shapes needs `example_item`. |
| Median loading time | `load_seconds_per_patient`, or a fixed share of the window, which the same test verifies | A slow dataset needs the keyword if the sample is secret. |

Requiring both keywords would need no test, but would break every program with a list or a `Dataset` of uniform items, for
no gain. So `infer_layout` is propose-test-release. A uniform threshold would give only (0, 2/n)-privacy, which discloses one
patient outright with probability 2/n. A Laplace threshold gives (100/n, 10⁻⁸), which a test computes exactly for eight sizes.
Its support excludes "all", so one deviant patient in a uniform dataset has no effect at any size from 3.

The test passes with up to about a quarter of the patients deviating. The estimate therefore computes a third of the patients
one at a time. It does not bound their loading time or their size, beyond the limit for each patient.

## What is not ideal

The estimates for the dense, convolutional, transformer and LSTM benchmarks were between 12% below and 30% above the measured
rounds. For the embedding model it was a third too low, probably because synthetic indexes are only 0 and 1. The margin of 25%
and a tenth of the window barely covers that.

A call that blocks, in a dataset or in one operator, cannot be interrupted. The first version of the prefix limit also let a huge
row through when it followed small ones, because the budget grew while nothing large was timed. A test with a fake clock found that.
