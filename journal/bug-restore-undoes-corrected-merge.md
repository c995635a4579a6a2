# A restore undid the correction of a merge

Found by a model tester. After the upgrade and its backup, the repetition of a merge that version 2 had undercharged exhausted the person. The restored ledger had 0.003, and admitted them.

**Cause.** A restore kept every merge that was finished in the backup.

**Fix.** A merge's receipt records an unbounded overlap, which is the only value that a repetition raises it to. If such a receipt is recent and the backup's overlap is
finite, the person is denied until the merge is repeated, like those of the gap's other merges.

**Cost.** That includes a person whose overlap was lowered again, if the receipt is at most an hour older than the backup.

**Test.** `TestRestoreReopensAMergeThatTheGapCorrected`.
