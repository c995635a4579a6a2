# A restore undid calls of the API

Found by a model tester. A withdrawal and a prior spend were lost, and a committed key was charged again.

**Cause.** Only the Go library wrote receipts.

**Fix.** The ledger node that answers such a caller writes the receipt, outside its data directory. `prepare` warns about each node whose
receipts it lacks. **Partly open:** a transaction's key that is in neither the backup nor an audit log is charged again. A record of it
would put a write outside the cluster on the path of every commit. That only overstates spend. No restore can recover a call whose every
record is lost.

**Cost.** One synced write for each such call. A node that cannot write only warns, because refusing would block withdrawals.

**Test.** `TestNodeKeepsReceiptsOfAPICalls`; `TestRetryOfAnUnrecordedKeyIsNotCharged` is expected to fail.
