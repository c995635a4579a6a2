# Settings that change without a new approval

## Problem

The learning rate was inside the hash that hospitals approve. A researcher who saw a poor evaluation could only stop the study, and ask every
hospital to approve another. There was no schedule, weight decay or averaging at all. None of these affects privacy: each is a function of sums that
are already noised and charged. On the diabetes data, averaging alone closes the gap to a pooled fit from 0.0113 to 0.0045 of AUROC.

## Where the settings live

| Option | Consequence |
| --- | --- |
| New fields of the specification, left out of the hash | The hash is of the stored bytes, and agents of version 3 refuse unknown fields |
| Move `learning_rate` out of the specification | Every existing study file would get another hash |
| A `Tuning` beside the specification, which may override its learning rate | Chosen. Clients never see it, so those of version 3 take part unchanged. |

The price is two keys for one rate, under `[optimizer]` and under `[tuning]`. Momentum and Adam's betas stay in the specification, because a change
of momentum from 0 changes the size of the optimizer's state.

`UpdateStudy` replaces the whole message, and the command line merges its flags into the current one. A partial update would leave the merge to the
state machine, which does not parse the specification, and so could not refuse a weight decay above 1 / learning rate.

## Which round gets a change

An aggregator can die between a round's commit and its release. If its successor read the newest tuning, two releases of one round could differ.
The first would still win, but the audit log could not say which tuning produced it. So the commit copies the tuning, and an update applies
from the first round that is not charged. `TestSuccessorUsesTuningOfCharge` updates the study inside that window.

An aggregator of version 3 would ignore the tuning without an error. It gets no tuned study, and an update of a study that it holds is refused.

The cosine is a Taylor series of ours. Go's `math.Sin` may use a fused multiply-add or assembly, depending on the architecture.

## Averaging

| Option | Consequence |
| --- | --- |
| Average at download | No change to the service. But no evaluation measures the mean, no receipt covers it, and `retained_version_count` is inside the hash. |
| The aggregator reads the last versions back | No new state. But the ledger must retain them, a restore can lose some, and the rounds that a noise check undid would be among them. |
| Release a running mean in every round | The hospitals would take their gradients at the mean, which is another algorithm |
| A running mean in the optimizer's state, released by the last training round | Chosen |

The mean costs 4 bytes for each parameter, only in the rounds that it covers. It restarts with the optimizer's state when a noise check undoes rounds. A
study that is stopped early, or whose last training round is rejected, releases no mean.

## What went wrong

On a new cluster, a hospital's `audit export` had none of the tuning's records. A decision group drew its salt key at its first attempt, and only auditors
read the records before the key. Both calls that record a tuning now draw the key first.

## Checked with version 3

Four agents and the Python package of version 3 trained a model of 10,000 parameters under a linear schedule, weight decay and a mean of four versions.
The mean weight was 1.373, against 1.370 from the definitions without noise. That release's `audit verify`, `model download` and `audit verify-receipt` accepted the results.
