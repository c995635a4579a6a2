# Starting a node hid the loss of its receipts

Found by a model tester, before release. The node created an empty receipt directory, and a restore undid its API withdrawals silently.

**Cause.** Any existing directory counted as the node's complete record.

**Fix.** The directory records when it was created. For a member of the backup, it must be older than the backup.

**Cost.** None.

**Test.** `TestRestoreReportsANodesRecreatedReceiptDirectory`.
