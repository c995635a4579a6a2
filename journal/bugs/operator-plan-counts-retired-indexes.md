# `study plan` counted retired indexes as exhausted patients

Found by a model tester. 1,000 patients became 54,232 after a restore.

**Cause.** `ListBudgets` did not distinguish them.

**Fix.** It returns `retired_patient_set`, which the plan skips.

**Test.** `TestLostPatientsKeepTheirSlotsAndPolicies`.
