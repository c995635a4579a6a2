# Evaluation rounds

## Problem

A researcher needs loss, accuracy and AUROC, and each is a release about patients. They must pass the same gate and be
charged like an update.

Versions 1 to 3 put the metrics in the first coordinates of a gradient. That needed no new privacy argument, and it failed on the first real
project, a readmission model with a 7% outcome:

- 12 of 12 default evaluations gave no AUROC. The 16 equal bins of probability put most patients in one bin, and a small model had room for no more.
- The evaluation had the noise of one training round in twenty.
- The `±` assumed one client at each hospital, and was 41% too low if one hospital had half of them.
- A negative loss counted as 0, and nothing showed that a clip norm of 1 made the model predict 4.9% for 7.3%.

## One mechanism for each kind of round

| Option | Consequence |
| --- | --- |
| A direct transaction at each hospital | No secure sum, so each hospital adds full noise and shows its own metrics |
| Extra coordinates in every round | Takes part of the clip norm from every gradient, cannot use held-out patients, and changes the vector of released agents |
| The metrics in the gradient's first coordinates | The old design. It remains, frozen, for stored studies. |
| A vector and a noise multiplier of its own | Chosen |

The first entry rejected the last option for needing two sets of parameters in five places. That was a wrong guess. The context already carried
its own length and noise, so relays needed no change, and a relay of version 3 forwards the new sums. The agent, the trustee and the aggregator call
`Spec.GetMechanism(round)`. Only the ledger needed more: the node that opens an attempt does not know the round's number, so the command carries both costs.

The clipped fraction is a coordinate of this vector, and not of a gradient, so a study without an evaluation is still served by agents of version 3.
One with an evaluation has `format_version` 2, which they refuse to parse.

## The histogram's basis

The AUROC of a rare outcome is a weighted sum over the positives' bins, and every empty bin adds noise to it. The table has the standard deviation of that sum,
in units of one coordinate's, for logits with a standard deviation of 0.5 on a scale from -10 to 10. Each patient's vector has norm 1. These are computed, not sampled.

| Bins | One-hot | Binary tree | Odd harmonics | Error of the bins alone |
| --- | --- | --- | --- | --- |
| 16 | 1.83 | 1.54 | 1.12 | 0.042 |
| 32 | 2.62 | 1.72 | 1.30 | 0.018 |
| 64 | 3.73 | 1.87 | 1.44 | 0.005 |
| 512 | 10.57 | 2.19 | 1.76 | 0.0001 |

With one-hot bins a user must trade noise against bias, and the right number depends on scores that nobody has seen. The odd harmonics are the square root of the
comparison of two scores, so 512 bins have less noise than 16 one-hot bins. One bin alone has 1.9 times the noise. Damping the high harmonics gained nothing (1.78), and
raised that to 5.2. My estimate beforehand was 1.1 for the harmonics, which left out that the scores fill only a tenth of the scale.

Leaving out the bins that look empty would lower the noise further, but biases the result exactly when a model is bad for a few positives. It was not built.

The pairs that share a bin can move the AUROC by half their fraction: 0.01 here. A heuristic for the likely error, from each bin's share of a label, missed
the true value in 6 of 288 noiseless cases, such as saturated or steep models. The certain bound is now added in quadrature, which costs nothing visible beside noise of 0.1.

## An interval for an uneven roster

The noise is z√(m/h), and a researcher may not learn m.

| Option | Consequence |
| --- | --- |
| Assume an even roster | The old design: too narrow |
| Assume the worst roster | 40 times too wide for 2,000 clients |
| Add noise up to a declared bound, and refuse other rosters | Hides the roster fully. It wastes allowance, and a researcher must guess a roster that they cannot see. |
| Publish the real deviation, rounded | A deterministic function of the roster. Steps of √2 told 3 clients from 4. |
| Measure the noise in 32 coordinates that are zero for every patient | Chosen |

The interval is then a function of the released sum alone, right for any roster and any dropouts, with Student's quantile of 2.04. It does show the noise's size,
to 12% in one round. So do the histogram's empty bins, the spread of repeated evaluations, and far more exactly one update of a large model. No right interval can hide it without
adding noise. It gives the ratio m/h roughly, and no count.

A real round of 40 patients gave the count 0 with the interval [0, 0], from a negative sum. Such an interval is now moved with its value, so it keeps its width.

Ratios use Fieller's interval, since a group's positives may be only a few times their noise.

## The default noise

The evaluations get a third of the study's cost. On the readmission data at 1/150 of an allowance, a fifth gave an AUROC of ±0.15, which mostly included 0.5. A third gives ±0.12 for
10% more training noise, and a half would give ±0.10 for 26% more. Evaluation does not sample: at an equal cost a sample has no less noise, and an error of its own.

Half of a patient's squared norm goes to the histogram, 14% to the label, 12% to the loss, 10% to the prediction, and 2 to 4% to each of the others. That split is a judgment
from the predicted widths, and was not searched. The loss is clamped to ±`max_loss`, which doubles its noise, so that a negative loss needs no setting.

## Coverage

`go test ./internal/study/evaluation -run 'Cover|SmallShare' -v -repeats 2000 -diabetes PATH` uses the agents' encoding and noise. It has 14,000 held-out patients of the UCI dataset 296, and
a study of 20 rounds that costs 1/150 of epsilon 8 at delta 1e-8.

| Roster | AUROC's half-width | Its coverage | Coverage of the other figures |
| --- | --- | --- | --- |
| 4 clients at 4 hospitals | 0.119 | 95.0% | 94.6% to 96.9% |
| 100 clients, 50 at one hospital | 0.142 | 95.7% | 94.0% to 96.8% |
| 400 clients, 398 at one hospital, at z = 0.3 | 0.035 | 98.2% | 93.3% to 97.6% |
| 40 clients, grouped by sex: all, women, men | 0.143, 0.252, 0.285 | 94.9%, 95.7%, 95.6% | 94.1% to 97.7% |

The standard error is 0.5%. The values near 97.5% are of a fraction that is exactly 0, which an interval can miss on one side only. The intervals are right and
wide: with 1,000 positives, this share tells a working model from a useless one, and does not rank two models.

On a local cluster of four hospitals, such a study trained and evaluated a model, and a second study evaluated it 100 more times at the same noise. In two runs of that, the
interval covered the exact AUROC 96 and 98 times, and each other figure 90 to 99 times.

## An independent check

A model tester who had not written this checked it against the code. **Verdict: the evaluation's sum is covered by its charge.**

- **Sensitivity.** The accumulator clips a patient's segments by their joint norm and refuses overlapping ones, so the bound does not rest on the encoder. The encoder is within it anyway: 60,000 patients
  with NaN, infinite and extreme values, up to 200,000 rows and 64 attributes had a squared norm of at most 1 + 1e-9.
- **One mechanism.** The agent and the trustee each derive it from the approved bytes and the round's number, and refuse another context. The ledger reserves by `CurrentRound` in the state machine, where
  it also applies the study's limit, and the commit uses the survivors' noise. The agent's account uses the same mechanism.
- **Release.** The report is a function of the dithered sum and the specification. The 32 empty coordinates get the same noise as the rest, because it is added after the rotation.
- **Real processes.** Four studies made 120 evaluations of 14,000 patients by sex, with 12 dropouts and four aggregators killed around their commits. Each round was charged once, and the spend equalled a
  separate calculation to six digits, also at the hospital that dropped out. The noise was 9.15 where 9.49 was expected (standard error 0.65). Against figures computed in NumPy, the
  AUROC's coverage was 95.6% of 360, and the others' 93.3% to 98.1%.
- **Other data.** With 1,000 repeats each of rare, inverted, saturated, nearly constant and multi-row scores, no figure's coverage was below 93.4%. At a share of 1/150 and 14,000 patients, an outcome of 1% gives no AUROC in 88% of rounds.
- **Version 3.** Its trustees refuse to sign, which aborts the attempt before a charge, and three upgraded ones suffice. Its [aggregators](bugs/evaluation-study-stays-on-old-aggregator.md),
  [study list](bugs/evaluation-study-fails-old-list.md) and [model list](bugs/evaluation-noise-shown-as-zero.md) needed fixes.

The default layout wastes little, and was left as it is:

| Change | The AUROC's half-width, from 0.119 | Cost |
| --- | --- | --- |
| 256, 128 or 64 bins | 0.116, 0.115, 0.129 (measured) | Coarser bins widen it when the noise is low |
| No count or clamped-loss coordinate | About 0.113 (computed) | Loses a figure, and the loss's denominator |
| The whole norm for the histogram | About 0.085 (computed) | Loses every other figure |
| 512 empty coordinates | 0.115 (computed) | Shows the roster's ratio four times as exactly |

## Encoding cost

The first encoder returned the whole vector. With 64 groups and 1,024 bins that took about 300 µs for each patient, and a real round missed its deadline. A patient is in only one
block of each attribute, so the encoder now returns those segments, and the accumulator clips them together. That is 26 µs, and 15 µs with the defaults, on a shared machine.

## Storage

A report with groups can have 0.6 MB, and a study's record is rewritten in every round. So the record and the audit log have only the overall figures, and the report is a
value beside the version's weights. The release pins that version, which reuses the limit on pins and gives the researcher a way to free it.
