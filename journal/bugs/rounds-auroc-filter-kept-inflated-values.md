# With noise, the only AUROC that a rare outcome got was about 1

Found by a model tester of the [fix for coarse bins](rounds-auroc-of-a-rare-outcome.md).

- **How it showed:** With 4,000 patients, z = 8 and an outcome of 0.6%, 14 of 100 rounds had an AUROC, each above 0.97. The true one was 0.72.
- **Cause:** The count of positives was mostly noise. A value passed the new check only if the noise had emptied their first bin.
- **Fix:** Each label's noised count must be four standard deviations of its noise, as estimated from the specification.
- **Cost:** A small cohort with a rare outcome gets no AUROC. Near the threshold, the released values had a median of 0.78 for a true 0.75.
- **Test:** `TestAUROCIsOmittedIfALabelsCountIsMostlyNoise`.
