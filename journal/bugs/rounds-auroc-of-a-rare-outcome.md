# The AUROC of a rare outcome was near 0.5

Found by a model tester.

- **How it showed:** The true model of an outcome of 1% has AUROC 0.751. With the default bins and negligible noise, the round released 0.532.
- **Cause:** The bins have equal widths in probability. Nearly all predictions were in the first, whose pairs count as half.
- **Fix:** The aggregator estimates from the noised histogram how much the bins hide. It leaves `auroc` unset if that exceeds 0.04, or half of the
  distance from 0.5. Over 792 logistic models, no released value is then off by more than 0.05. The share of tied pairs alone does not predict the
  error: it was 0.049 at a share of 0.14, and 0.004 at 0.5.
- **Cost:** A model with few distinct predictions, such as a constant one, can get no AUROC, although its ties are real.
- **Still open:** A rare outcome needs a higher `score_bin_count`, and enough parameters and patients for it. Another default would change the hash of
  existing study files, and raise everyone's noise. Bins on the logit scale need a new setting, because released agents add their equal bins to the same sum.
  Neither was built. `TestDefaultBinsGiveTheAUROCOfARareOutcome` is expected to fail.
- **Test:** `TestAUROCIsOmittedIfTheBinsDistortIt`.
- **Since version 4,** a new study has 512 bins on the logit scale. Only an earlier study can still lack this AUROC.
