# A researcher's receipts passed for the operator's

Found by a model tester. After a researcher's `study stop`, a restore without the operator's directory undid a withdrawal.

**Cause.** Every caller without a hospital wrote to `_operator`.

**Fix.** Each such role has its own subdirectory. A restore takes only stops from `_researcher`, and only of that researcher's own studies.

**Cost.** None.

**Test.** `TestResearcherReceiptsDoNotCoverTheOperator` and `TestRestoreIgnoresAResearchersStopOfAnotherOwnersStudy`.
