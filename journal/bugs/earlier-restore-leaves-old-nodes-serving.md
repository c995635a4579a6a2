# Old nodes still serve after the restore of a backup of version 2 or 3

This is open. It is what remains of [a model tester's find](restore-old-node-answers.md).

- **How it shows:** A majority of the old nodes is cut off during the restore, and returns. A hospital that still has their addresses spends there what the restored ledger does not know of, even for a patient who has since withdrawn.
- **Cause:** Those versions have no archive, and so read no fence. Their certificates stay valid, and the restored nodes may use the same ones.
- **What limits it:** `restore prepare` refuses while an old node answers or accepts connections. The manual's first step is to revoke each node that is not known to have stopped.
- **Why it is open:** The released nodes cannot be changed. Only the callers could refuse them, which takes a manifest that the trustees sign, and a restore cannot make one by itself.
- **Test:** `TestOldNodesServeNoHospitalAfterTheRestoreOfAnEarlierBackup` is expected to fail. Its old nodes run this release, on another copy of the backup with an archive of their own, because the tests have no earlier binary.
