# State that only some patients change could end training

Found by a model tester. A branch that resized a NumPy array raised `RestorationError` in a round.

**Cause.** Only an array's values were restored. With one element they were broadcast, so the new length reached later patients.

**Fix.** The shape is restored too. A view outside the copied model that gets a gradient function in place still ends training, because
PyTorch cannot detach it and later patients would see it.

**Test.** `test_array_that_some_patients_resize_is_restored`. `test_patient_whose_state_cannot_be_restored_does_not_end_training` is
expected to fail.
