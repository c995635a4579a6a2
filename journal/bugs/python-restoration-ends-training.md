# State that only some patients change could end training

Found by a model tester. A branch that resized a NumPy array raised `RestorationError` in a round.

**Cause.** Only an array's values were restored. With one element they were broadcast, so the new length reached later patients.

**Fix.** The shape and the dtype are restored too. A patient who leaves state that cannot be restored, such as a view whose base has become read-only,
counts as zero, and their [worker process is replaced](python-blocked-read-loses-sum.md). Without worker processes, as on a GPU, training
still ends, because later patients would see the state. Restoring the dtype fixed the test's first example there, so it now has the read-only view. A closure
shares that object with every copy of the model, so only a new process has its earlier state.

**Tests.** `test_array_that_some_patients_resize_is_restored`, `test_dtype_that_some_patients_change_is_restored` and `test_patient_whose_state_cannot_be_restored_does_not_end_training`, which is
expected to fail without processes.
