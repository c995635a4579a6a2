# One corrupt approval kept all others at format version 1

Found by a model tester, in a review. Copies of the other approvals were therefore not suspended.

**Cause.** `UpgradeRecords` began with `ListRecords`, which returns nothing if one record fails.

**Fix.** It reads and rewrites each record by itself, and reports all errors.

**Test.** `TestCorruptRecordDoesNotStopUpgrade`.
