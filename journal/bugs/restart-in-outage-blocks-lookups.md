# After a restart during an outage, one unarchived enrollment blocked a shard's lookups

- **Found by:** a model tester.
- **How it showed:** No token of the shard resolved to its index until the archive returned.
- **Cause:** The number of archived slots came from samples in memory, and a restarted node's first sample includes the unarchived enrollment.
- **Fix:** During an outage, the node reads its log after the last mark once, and subtracts the tokens of those enrollments from the shard's slots.
  A failed write now also proposes the mark that is due, because the last write before an outage often had none.
- **What failed:** The first version revealed an unarchived index, in one of the test's first three runs. It assumed that a read of the log has all that the state machine had applied before, but the replica's applied index
  lags its applier. The samples had the same race. Both now use the barrier index, which the applier itself stores.
- **Rejected:** The number in the mark, which changes the replicas' format for a hint. A file with the last sample, which a new node lacks.
- **Cost:** The result is a lower bound. An unarchived enrollment of n known tokens also blocks the shard's last n archived patients. A shard that has dropped its log after the mark stays blocked.
- **Test:** `TestUnarchivedEnrollmentBlocksOnlyItsOwnIndex/after_a_restart`.
