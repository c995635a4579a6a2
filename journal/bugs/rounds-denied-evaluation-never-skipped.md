# Some evaluation rounds were never skipped

Found by a model tester.

- **How it showed:** An evaluation round blocked its study for good if it was the last round, if the ledger denied its patients, or if `client_count`
  exceeded the study's clients. `charged_round_count` included the rounds that were skipped.
- **Cause:** The aggregator counted named patients, and took `client_count` for the number of clients.
- **Fix:** It counts assigned patients, and expects the largest roster that the ledger has recorded. Absent clients count for about a day.
  The last round is like any other. The ledger counts the skips.
- **Cost:** Two fields in a study's record. A denial that lasts 2 minutes counts, even if a long hold or a pending merge causes it.
- **Test:** `TestPermanentlyDeniedEvaluationIsSkipped`, `TestUnusedClientCountDoesNotPreventASkip` and `TestSkippedRoundIsNotCountedAsCharged`.
