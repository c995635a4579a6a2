# A key that was used again erased a committed charge

- **Found by:** a model tester.
- **How it showed:** A transaction committed while its shard had no majority, and its record left the window. Its key was then reserved again, and reached the returning shard before the settlement. The ledger acknowledged 1.28 allowances, showed 0.64, and the shard rejected every later settlement of that decision group.
- **Cause:** A shard releases a hold when another has the same key, because a decision group binds a key to one sequence number. Dropping the record ended that binding while the first hold still awaited its charge.
- **Fix:** The sealer drops no record before every shard has settled it. It notes the record count and the ends of the queues, and treats that count as settled once every shard has confirmed those positions. No command changes, so this also holds during an upgrade.
- **Rejected:** Comparing a segment's sequence numbers with those in the queues: transactions are decided out of order, so a segment can have the audit record of a later number. Letting a shard skip a decision that it cannot apply would erase the charge silently.
- **Cost:** The disks grow while a shard is down. A leader that is elected during the outage drops nothing until the shard returns.
- **Repair:** A shard on which version 4 had already released such a hold kept rejecting that group's settlements. The transaction's access record still has its patients, so the
  group's leader now declares the charge as prior spend, and then settles that decision as a release. An entry already handles a spent allowance, a merge and a repetition, which a new
  kind of hold would each need again. After this case on version 4 and a rolling upgrade, the patients had 1 allowance committed and an excess of 0.28, and no decision was unsettled.
  If every location has lost that record, the shard stays blocked, because skipping the decision would erase the charge.
- **Tests:** `TestRecordStaysUntilEveryShardHasSettledIt`, `TestErasedHoldIsChargedOnceFromItsAccessRecord` and `TestErasedHoldWithoutItsAccessRecordIsNotSkipped`.
