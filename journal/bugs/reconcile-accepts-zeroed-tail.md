# `patients reconcile` accepted an account that had lost synced frames

Found by a model tester. An agent refused an account with a zeroed tail, but the reconciliation read it as a smaller spend.

**Cause.** Only an agent compared the file with the synced length in its `.lock` file.

**Fix.** The reconciliation makes the same comparison, if that file is beside the account.

**Test.** `TestLossOfSyncedFramesIsCorruption`.
