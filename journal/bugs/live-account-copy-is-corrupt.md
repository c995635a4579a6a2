# `patients reconcile` refused a copy that was taken during rounds

Found by a model tester. It reported the account as corrupt.

**Cause.** The copy's lock file had a later synced length than its account file.

**Fix.** A reconciliation ignores the length in a lock file that is a copy. An agent still refuses such a copy, with the remedy, because it does lack spend.

**Test.** `TestCopyWithANewerLockFileIsReadable`.
