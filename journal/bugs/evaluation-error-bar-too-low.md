# An evaluation's ± was too low for a good model

Found by a model tester.

- **How it showed:** In 600 rounds with an even roster and an accuracy of 0.95, the metrics' deviation was 1.3 times the printed one.
- **Cause:** Each mean is divided by a noised count, whose noise the figure omitted.
- **Fix:** The figure is multiplied by √(1 + (2m − 1)²), where m is the accuracy or the loss over `max_loss`, whichever is farther from 0.5.
  Both are released, so this reveals nothing more.
- **Cost:** The figure can be up to 41% too high for the other metric. The operator and auditors still read the stored figure of earlier rounds.
- **Test:** `TestNoiseIsTheDeviationOfTheNoisierMetric`, and `TestTrainingResults/evaluator` for a researcher's figure.
