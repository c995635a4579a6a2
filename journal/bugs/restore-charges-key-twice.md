# A key that was in flight at the loss was charged twice

- **Found by:** a model tester.
- **How it showed:** After a restore, a caller repeated a direct transaction with its key, and its patients had both charges.
- **Cause:** Each group's log is archived by its own leader. A shard's log had the hold, or its settlement, and the decision group's log ended before the opening. The restore kept the shard's charge, and only the decision group knows keys.
- **Fix:** A hold has a digest of its key. The replay collects the digests of the holds whose opening is missing, settled ones included, and the decision groups refuse those keys as they do an undecided transaction's.
- **Second fix:** A hold that was settled before the shard's newest snapshot is in no replayed command. So from version 5, each `Settle` says how much of the queue is archived, and the shard keeps the digests of the later charges in its state.
- **Cost:** About 30 bytes of memory for each direct charge of the last seconds, or of an outage of the archive.
- **Rejected for the second fix:** Replaying the shard from its older snapshot, which fails once a decision group's leader has been unable to write for a snapshot interval. Settling only archived decisions, which would keep holds through an outage. Delaying the shard's snapshot, which ties pruning to every decision group.
- **Rejected:** Releasing such a hold. Its caller may have used it, and the share already covers another set of transactions: those that the shard's log lacks. It would also not undo a settled charge.
- **Limits:** A key that no log has can be used again, and the share covers its first cost. A snapshot that version 4 wrote has no digests.
- **Tests:** `TestKeyThatOnlyAShardHasArchivedIsNotChargedAgain`, `TestKeyThatIsChargedInAShardsSnapshotIsNotChargedAgain`, `TestSettlementsReportOnlyArchivedDecisions`, `TestLostKeyIsRefusedByTheGroupThatOwnedItAtTheRestore`. The disaster check now repeats every key without a record, and allows no charge for one that opens again.
