# A restore charged a hold in full although a snapshot had its outcome

- **Found by:** a model tester.
- **How it showed:** A direct transaction committed 4,000 of 9,000 units. A shard's log and the decision group's ended before that, and a later snapshot of the group had the commit. The restore charged 9,000.
- **Cause:** Decisions came only from the shards' queues, which a group discards once a shard has confirmed them.
- **Fix:** The restore rebuilds a missing decision from the transaction's access record, which has its sequence number and sets, and its audit record, which has its state and cost.
- **Limit:** A round has no access record, and no record has its sequence number or its uncharged patients. So its end was archived only in the log, until [a later fix](restore-ignores-a-rounds-outcome.md).
- **Test:** `TestDecisionThatOnlyASnapshotsRecordHasSettlesItsHold`. `TestDecisionThatTheNewestSnapshotHasDiscardedSettlesItsHold` now uses a round, so that it still needs the earlier log.
