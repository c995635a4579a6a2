# `restore prepare` ignored a restore of version 2

A lead of a model tester, which a test confirmed. If no backup followed that restore, `prepare` started from the backup before it, and so
lacked its charges and retired indexes.

**Cause.** Version 2 did not record that a restore was applied.

**Fix.** Without an ID, `prepare` refuses and asks for one, because only the nodes' `restore_id` shows which ledger ran. With that restore
as its source, it warns that its nodes wrote no receipts.

**Test.** `TestPrepareAsksWhetherARestoreOfSecondVersionWasApplied`.
