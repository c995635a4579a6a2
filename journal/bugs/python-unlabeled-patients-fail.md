# Unlabeled patients ended training

Found by a model tester. With 70% of the patients unlabeled, `train_model` raised after three evaluation rounds.

**Cause.** The agent counts a patient who is not added as failed.

**Fix.** The package adds them without rows, with the request `add_unlabeled`. It ignores the refusal of an agent of version 2, which at first ended training.

**Test.** `test_unlabeled_patients_are_not_reported_as_failures`.
