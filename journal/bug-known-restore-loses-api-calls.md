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

**What no fix can recover.** Take two histories that differ only in one call of the gap. If its receipt and the logs are lost too, the
restore gets identical inputs, and must give one result for both. Being safe for every such withdrawal would deny every patient.

The same holds for a transaction's key that no supplied audit log has. A retry looks like a new transaction, and refusing it would refuse every
new key. The restore errs towards spend: `--unrecorded-share` covers the first charge, and the retry is charged again. Its caller is
admitted again and can publish a second result, so that charge may be due. A record outside the cluster for each commit would close the gap,
but would make every commit depend on a disk that is not replicated.

**Cost.** One synced write for each such call.

**Test.** `TestNodeKeepsReceiptsOfAPICalls`, `TestRestoreReportsANodesRecreatedReceiptDirectory` and `TestAPIWithdrawalFailsIfItsReceiptIsNotStored`.
`TestRestoreKeepsAPICallsWhoseReceiptsAreLost` and `TestRetryOfAnUnrecordedKeyIsNotCharged` are expected to fail.
