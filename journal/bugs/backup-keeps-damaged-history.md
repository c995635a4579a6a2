# A backup and a restore left a damaged segment of history in their target

Found by a model tester. `backup create` succeeded over a truncated segment in its repository, so the new backup lacked those records.
`restore prepare` did the same in the restored ledger's location.

**Cause.** Both copied the history as a running ledger does, skipping each tree whose root the target has. That shows that the tree was
written, not that it is still intact. A running ledger has a scrub for the difference, and a repository has none.

**Fix.** Both read every object of the target, and replace a damaged one from the archive.

**Cost.** Each reads the target's whole sealed history once, as `backup verify` does. Comparing sizes from a listing would be cheaper, but
finds no altered byte.

**Test.** `TestBackupAndRestoreRepairADamagedSegmentInTheirTarget`.
