# A restore reused version numbers after skipped evaluations

Found by a model tester.

- **How it showed:** The lost ledger released version 119, and the restored study released version 95 again.
- **Cause:** The bound of charged rounds also served as the bound of round numbers, but a skipped round takes a number and no period.
- **Fix:** The number advances past that many training rounds and the evaluation rounds between them. The charge is unchanged.
- **Cost:** A restored study with evaluations loses more rounds, up to twice as many with an interval of 2.
- **Test:** `TestRoundNumberBoundCoversSkippedEvaluations`.
