# A repeated correction returned a restore's stated bound

- **Found by:** a model tester.
- **How it showed:** A patient's prior spend of 4.8 was corrected to 0 after the last backup, and transactions charged 3.06. After a restore with a true `--unrecorded-share` and the repeated correction, the patient spent 145% of the allowance.
- **Cause:** The restore charged as much of the bound as remained, and forgot the rest if the patient had a single value. It assumed that such a value was in force throughout the gap, which stopped being true when corrections were added.
- **Fix:** From version 5, a bound displaces any prior spend. The value moves to a record, and its uncharged part is an excess, as it was for patients with several entries. The same holds for a patient who enrolls after the restore.
- **Rejected:** Doing so for `max_unarchived_share` too. A correction is archived before a hold can use it, so that is not needed, and every restore would report each exhausted patient with prior spend as overspent. Changing the restores of versions 2 and 3, whose gaps had no corrections.
- **Cost:** One record for each patient with prior spend whom the bound exhausts. Repeating that patient's import reports a conflict.
- **Repair:** A restore that version 4 has already made did not store what it left uncharged, but it stored the bound, and left such a patient a balance of exactly zero. On entering
  version 5, the whole bound displaces the single value of each such patient. That errs high by what version 4 did charge, and only once the value is corrected.
- **What failed:** A model tester showed two errors of that repair. The stored units are the highest of any policy, which took a smaller policy's whole allowance, so with several policies
  only the stated share is charged now (`TestUpgradeChargesNoOtherPolicysBound`). And version 4's shard stored no bound at all with `--unrecorded-patients 0`. Both remainders are open.
- **Open:** If a correction or an import changed the patient's entries before the upgrade, that sign is gone, and nothing has the balance at the restore. Charging the bound again to
  everybody with such entries would take allowance from patients who bore it in full. `TestUpgradeChargesABoundThatFourthVersionReturned` is the expected failure.
- **Tests:** `TestCorrectionAfterARestoreReturnsNoneOfTheBound`, `TestRestoreWithoutAGapDisplacesNoSingleValue`, `TestCorrectionReturnsNoBoundThatFourthVersionTruncated`.
