# A key that was in flight at the loss was charged twice

- **How it showed:** After a restore, a caller repeated a direct transaction with its key, and its patients had both charges.
- **Cause:** Each group's log is archived by its own leader. A shard's log had the hold, or its settlement, and the decision group's log ended before the opening. The restore kept the shard's charge, and only the decision group knows keys.
- **Fix:** A hold has a digest of its key. The replay collects the digests of the holds whose opening is missing, settled ones included, and the decision groups refuse those keys as they do an undecided transaction's.
- **Rejected:** Releasing such a hold. Its caller may have used it, and the share already covers another set of transactions: those that the shard's log lacks. It would also not undo a settled charge.
- **Limits:** A key that no log has can be used again, and the share covers its first cost. The same holds for a small transaction that was settled just before the shard's newest snapshot, if the decision group's log ends before that snapshot.
- **Tests:** `TestKeyThatOnlyAShardHasArchivedIsNotChargedAgain`, `TestLostKeyIsRefusedByTheGroupThatOwnedItAtTheRestore`. The disaster check now repeats every key without a record, and allows no charge for one that opens again.
