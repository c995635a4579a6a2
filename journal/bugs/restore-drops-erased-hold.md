# A restore silently dropped a charge whose hold version 4 had erased

- **Found by:** a model tester.
- **How it showed:** Version 4 had [erased committed holds](reused-key-erases-charge.md), and the ledger was lost before its upgrade had finished. Patients with 0.50 acknowledged were restored with 0.251, and `backup verify` called the archive intact.
- **Cause:** A restore settles the holds that a shard has, and then empties the queues. A queued charge without a hold was taken for one that the shard's log ends before, which the share covers.
- **Fix:** If the decision group has also dropped that transaction's record, the hold was erased. `verify` fails, and `prepare` needs a stated bound. Both name the transaction and its share of an allowance. The upgrade's first step says to go on in that case.
- **What failed:** A second model tester got a false refusal for the last holds of a shard that had been down for the whole window. The shard must now also have seen a later transaction.
- **Rejected:** Taking any sequence number that the shard has passed for erased: reservations arrive out of order, so ordinary restores would be refused.
  Charging it as the upgrade does: that needs the sealed history, merges and the migration of prior spend inside the replay. We did not try it.
- **Cost:** The bound charges every patient, unless the operator imports the charge by hand. As with every bound, nothing enforces its value.
- **Test:** `TestReplayListsOnlyAHoldThatWasErased`. In the tester's case, `prepare` now refuses, and the control restores 0.501.
