# An import finished an interrupted merge

Found by a model tester. The kept token was admitted again although no merge call had succeeded, so no receipt existed. The interrupted
command and `budget show` also printed misleading messages.

**Cause.** Forwarding a prior spend ran the merge's last step.

**Fix.** A forwarded value is only a declaration. The command keeps its instruction to repeat it after a signal, and `budget show` no longer
blames a decision group for a pending merge.

**Cost.** None.

**Test.** `TestPendingMergeShowsWithdrawalAndOutlastsAnImport`.
