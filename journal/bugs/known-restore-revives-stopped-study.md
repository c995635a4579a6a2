# A restore revived a stopped study

Found by a model tester. Its researcher resumed it, and five rounds were charged.

**Cause.** A stop left no record outside the ledger.

**Fix.** A stop has a receipt and, from version 3, an audit record. The answering node keeps a copy of the receipt, because a restore
cannot list the researchers. A restore repeats the stop, and after the record skips no rounds.

**Test.** `TestRestoreKeepsAStudyStopped` and `TestRestoreKeepsAStopWithoutTheResearchersReceipts`.
