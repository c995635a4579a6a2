# Deciding before joining, without reading one patient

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
| How many rows does the estimate assume? | The mean without the largest 1%, rounded to a power of √2 | One row lets a late trainer join. The maximum is one patient's record. |

## What is not ideal

Row shapes and the mean row count are not public, and no estimate can avoid them. One patient changes the rounded values only at
a boundary, and `example_item` and `row_counts` replace them.

If every label is out of range, synthetic rows pass and every patient would be charged for nothing. So the call also refuses when
most of up to 64 patients raise, at a random threshold between a half and all. One patient matters only when half of the others
already fail.

The estimates for the dense, convolutional, transformer and LSTM benchmarks were between 12% below and 30% above the measured
rounds. For the embedding model it was a third too low, probably because synthetic indexes are only 0 and 1. The margin of 25%
and a tenth of the window barely covers that.

A call that blocks, in a dataset or in one operator, cannot be interrupted. The first version of the prefix limit also let a huge
row through when it followed small ones, because the budget grew while nothing large was timed. A test with a fake clock found that.
