# A Python client and a simulation, without a second implementation

## Problem

A researcher in a notebook had to parse the command line's output, and could try a learning rate only by spending allowance. One sweep of four rates
spent 99.98% of 16,341 patients' lifetime allowance. The study file, the accounting, the retries and the optimizer were all in Go.

## The client

| Option | Consequence |
| --- | --- |
| Call the ledger's API from Python | A second parser of study files, whose hash must agree bit for bit, and a second copy of the credentials, retries and accounting |
| A shared library | Needs cgo |
| Run `pomona --json` | Chosen. A call costs about 60 ms, and the binary must be installed. |

An error is the command's own message. It names flags such as `--cohort-size` where Python has `cohort_size`.

## The simulation

| Option | Consequence |
| --- | --- |
| Noise and an optimizer in PyTorch | The two would drift: the divisor's floor, the rounding of steps and the noise of a roster are easy to omit |
| A local cluster | Real, but a round waits for its deadline, the noise cannot be seeded, and the cohort is the data's size |
| A new protocol between Python and a Go stepper | A second loop over rounds in Python |
| Answer the agent's socket protocol | Chosen |

`simulate` is `train_study` with another socket. So it runs the hospitals' checks and clipping, and any other framework's loop works too. The Go side is
the real accumulator, codec, noise check, update and evaluation. Only the noise is different: a seeded Gaussian of the roster's deviation, where agents add
discrete Gaussians.

The patients' sum is scaled to the stated cohort. With a sampling rate q, sampling n patients at q would overstate the sampling error of a cohort of N by
√(N/n). So the simulation samples qN of them, or all if it has fewer.

A study that would pause for noise is an error, and not a warning beside figures that the real study would never reach.

**A wrong guess.** A file without `[evaluation]` first got a binary evaluation by default. A model with three classes then showed an AUROC of 0.71,
over the 35% of patients whose label and prediction were 0 or 1. The task must now be stated.

## Does it predict?

One study file on the diabetes data, with one whitening and one split, was simulated 20 times and run 20 times on a cluster of four hospitals:

| | AUROC: mean | Standard deviation | Predicted over observed risk | A weight's standard deviation |
| --- | --- | --- | --- | --- |
| Simulated | 0.6732 | 0.0023 | 1.024 ± 0.011 | 0.0247 |
| Real | 0.6736 | 0.0032 | 1.025 ± 0.014 | 0.0229 |

The means differ by half of their standard error. The spreads differ in opposite directions, the last by two standard errors. A test compares the simulation's
noise with that of `study plan` directly.

It also predicted a failure that we had not expected: a diverging regression, at an AUROC of 0.60 against the real 0.61 ([whitened regression](whitened-regression.md)).

## Time

On a shared machine, with the start of the workers included:

| Model | Patients | Rounds | Cores | Time |
| --- | --- | --- | --- | --- |
| 1,667 parameters | 100 | 100 | 4 | 2.5 s |
| 104,003 parameters | 20,000 | 10 | 4 | 4.0 s |
| 4,160,003 parameters | 200 | 3 | 4 | 3.9 s |
| The diabetes regression | 55,886 | 12 | 1 | 9 s |

In a profile of the last, 93% of the time was in the trainer's engine, which is the hospitals' own code. The first three ran in a Jupyter kernel, where an
interrupt left no process behind.
