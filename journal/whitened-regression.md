# A calibrated regression for 1/150 of an allowance

## Problem

On the diabetes data (69,990 patients, 34 features, 7.4% readmitted), a study at 1/150 of an allowance was 0.016 of AUROC below a pooled fit without
privacy, and predicted 0.67 of the observed risk. The goals were 0.01, and 0.9 to 1.1.

## Options

These figures are from a NumPy model of the rounds, because `simulate` does not cover the covariance round's noise. Each is the mean of 30 runs on three splits, none of which the
example uses. The allowance is epsilon 8 at delta 1e-8. Unless stated, 15% of the share goes to any covariance round, and there are 12 rounds, of which 8 are averaged.
Calibration is relative to the pooled fit's on the same patients.

| Method | AUROC less the pooled fit's | Calibration |
| --- | --- | --- |
| Whitened, clipped at 1 | -0.0142 | 0.44 |
| Whitened, clipped at 3 | -0.0043 | 0.82 |
| Whitened, clipped at 6 | -0.0052 | 0.99 |
| Whitened, each row divided by its features' norm | -0.0045 | 0.99 |
| The same, without averaging | -0.0113 | 1.01 |
| The same, with 11 rounds averaged | -0.0038 | 1.00 |
| Divided by the norm, scaled by guesses, not whitened, at the same learning rate | -0.16 | 0.15 |
| The same, at 0.4 of that rate | -0.0111 | 1.01 |
| The same, over 40 rounds | -0.0071 | 0.99 |

- **Clipping depends on the outcome.** A readmitted patient's gradient is 13 times as long as another's, so a low bound understates the risk. A bound of 6 is nearly as
  good as the chosen method, but it has to be searched for, and the right value depends on the data.
- **Dividing by the features' norm does not.** No gradient then exceeds 1, so there is no bound to choose. The estimate stays consistent if the model is
  right. If it is not, rows with unusual features count less than in an ordinary fit.
- **Whitening mostly removes the search for a learning rate.** The curvature is then p(1 - p) / √d in every direction. Rates from 0.3 to 0.7 of a Newton step,
  ridges from 0.1 to 0.3 and covariance shares of 8% and 15% all gave gaps from 0.0042 to 0.0046.
- **Averaging gains the most.** The recipe averages all rounds but the first two.

We had expected that tuning the clip norm would be the work, and that averaging would be a small correction.

## What failed

- **The default `max_dropout`.** With four hospitals it provides for the loss of one. The first real run was charged 1/209 where it had planned 1/150, because the noise for that loss is added
  whether or not it happens. The example sets it to 0.
- **Wrong guesses of the centers.** On synthetic data whose means were far from them, the covariance round shortened most vectors, which biased its means.
  One direction then had a step of 3.6 Newton steps, and training diverged, to an AUROC of 0.61 against 0.69. The recipe now refuses a covariance that clipped more than a fifth
  of the patients, has a `max_norm` of 1.5 √d instead of 1.25 √d, and takes its ridge from the released intervals.

## Result

[Performance](../docs/performance.md#diabetes-readmission) has five runs on a cluster. The method was chosen on the same public data set, without a charge. A project on
private data would have to choose on other data, so it matters that the table's neighboring settings do about equally well.

The evaluation is the expensive step. With 1,030 readmissions among the held-out patients and two attributes of groups, 1/20 of their allowance gives the AUROC to about ±0.04.
That is ten times the gap being measured, so the example computes the gap from the public rows.
