# A restore reused version numbers after skipped evaluations

Found by a model tester.

- **How it showed:** The lost ledger released version 119, and the restored study released version 95 again.
- **Cause:** The bound of charged rounds also served as the bound of round numbers, but a skipped round takes a number and no period.
- **Fix:** The number advances past that many training rounds and the evaluation rounds between them. The charge is unchanged.
- **Cost:** A restored study with a period and evaluations loses more rounds: at most one for each two minutes of the gap.
- **Test:** `TestRoundNumberBoundCoversSkippedEvaluations` and `TestRestorePassesOverTheReportedRoundsOfAnEvaluatedStudy`.
