# During a merge, `patients reconcile` showed the whole capacity as committed

Found by a model tester. The export had 4.14 for a person who had spent 0.5.

**Cause.** A shard suspends a kept token by charging prior spend, and only `GetBudget` corrected for that.

**Fix.** `ListHospitalBudgets` reports that amount as held too. `ListBudgets` remains the shard's raw columns.

**Test.** `TestPendingMergeIsListedAsAHold`.
