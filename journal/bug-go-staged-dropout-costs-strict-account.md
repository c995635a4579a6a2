# A dropout after `Join` cost a strict account the whole round

Found by a model tester. Three failures of `Update.Train` used 82% of the allowance, with nothing masked.

**Cause.** Only `ContributeUpdate` and `ContributeEvaluation` released an unsealed update's hold.

**Fix.** A `Study` also releases that of its last `Join` when it returns a later attempt, ends or is closed. The update can then not be sealed.

**Limit.** A process that exits before that keeps the cost, because the account's file does not record whether an update was masked.

**Test.** `TestStrictAccountDoesNotPayForStagedDropout`.
