# A dropout after `Join` cost a strict account the whole round

Found by a model tester. Three failures of `Update.Train` used 82% of the allowance, with nothing masked.

**Cause.** Only `ContributeUpdate` and `ContributeEvaluation` released an unsealed update's hold.

**Fix.** A `Study` also releases that of its last `Join` when it returns a later attempt, ends or is closed. The update can then not be sealed.
A second model tester found that another study can settle the hold before that, so a failed `Train` or `Evaluate` releases it at once, at a sampling rate of 1.
Below that they fail only if their context ends, which counts as a caller that stops. Releasing it there is untried.

**Open.** The cost remains if the process exits first, or if the caller just stops and another study settles the hold. The account's file does not record
whether an update was masked. A second durable record before masking is untried. No spend is understated.

**Tests.** `TestStrictAccountDoesNotPayForStagedDropout` and `TestFailedTrainReleasesAStrictHold`. `TestStrictAccountDoesNotPayForExitBeforeSeal` and
`TestCanceledSampledTrainReleasesAStrictHold` are expected to fail.
