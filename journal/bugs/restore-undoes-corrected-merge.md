# A restore undid the correction of a merge

Found by a model tester. After the upgrade and its backup, the repetition of a merge that version 2 had undercharged exhausted the person. The restored ledger had 0.003, and admitted them.

**Cause.** A restore kept every merge that was finished in the backup.

**Fix.** A merge's receipt records an unbounded overlap, which is the only value that a repetition raises it to. If such a receipt is recent and the backup's overlap is
finite, the person is denied until the merge is repeated, like those of the gap's other merges.

A second model tester showed that this reopened a merge that `--assume-unsampled` had lowered before the backup. If the backup has version 3's search of the access log,
only a receipt from after its start now counts. Without that search, any repetition after its start does, because the response may have been lost.

**Tests.** `TestRestoreReopensAMergeThatTheGapCorrected` and `TestOnlyAMergeThatTheGapMayHaveCorrectedIsReopened`.
