# A restore undid calls of the API

Found by a model tester. A withdrawal and a prior spend were lost, and a committed key was charged again.

**Cause.** Only the Go library wrote receipts.

**Fix.** The ledger node that answers such a caller writes the receipt, outside its data directory. No loss of one is silent:

| Loss | Result |
| --- | --- |
| The node's directory is not supplied, or was never writable | `prepare` names the node in a warning, and in `nodes_without_receipts` |
| The node lost it in the gap, and created an empty one | The same, because the directory records when it was created |
| One write to it fails | The call fails after taking effect, as the library's does |
| The backup precedes cluster version 3, whose nodes wrote none | `prepare` warns |

A refusal in place of the warning was tried. It recovers nothing more, and stops every restore procedure of the previous release.

The node also appends the key of each direct transaction to a log in that directory, before it answers the reservation. `prepare` ends each key that neither the
backup nor an audit log has, as it ends a transaction that is undecided in the backup, so the retry is `STALE`. A commit never waits for that log. A
failed write is only logged: a missing key can only overstate spend, and refusing would let one disk stop every transaction.

**What no fix can recover.** Take two histories that differ only in one call of the gap. If its receipt and the logs are lost too, the
restore gets identical inputs, and must give one result for both. Being safe for every such withdrawal would deny every patient, and being safe for every
such key would refuse every new one.

**Cost.** One synced write for each such call, which concurrent reservations share. A node keeps its newest 256 MiB of keys, because the default directory
is beside its configuration.

**Test.** `TestNodeKeepsReceiptsOfAPICalls`, `TestRestoreReportsANodesRecreatedReceiptDirectory`, `TestAPIWithdrawalFailsIfItsReceiptIsNotStored`,
`TestRetryOfAnUnrecordedKeyIsNotCharged` and those of `KeyLog`. `TestRestoreKeepsAPICallsWhoseReceiptsAreLost` is expected to fail.

**Since version 4,** a restore replays the archive. The loss remains for backups of versions 2 and 3, and `TestRestoreOfAnEarlierBackupMatchesTheLostLedger` is the expected failure.
