# A restore revived a stopped study

Found by a model tester. Its researcher resumed it, and five rounds were charged.

**Cause.** A stop left no record outside the ledger.

**Fix.** A stop has a receipt and, from version 3, an audit record. A restore repeats it, and after the record skips no rounds.

**Test.** `TestRestoreKeepsAStudyStopped`.
