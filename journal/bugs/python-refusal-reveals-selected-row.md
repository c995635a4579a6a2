# A refusal showed whether any row matched `where`

Found by a model tester, with the tutorial's bundle under a standing approval. With `where = "age == 107"` and a `group_by` that the bundle did not serve, the study never started if one
patient had that age, and otherwise completed. Nobody was charged for that answer.

**Cause.** The package refused if it had patients and none had a declared value. `train_model` likewise skipped its checks for an empty dataset.

**Fix.** Only an omitted `groups` is refused, and in a bundle also without patients. Missing values get a warning. A bundle's `train_model` runs its checks without rows too, and takes only a
`TensorDataset`, whose shapes exist without a row. A hospital's own program names its patients to the service, so an empty one still needs no checks.

**Cost.** A hospital that misspells every value of an attribute is missing from those groups, where it was refused.

**Test.** `python/tests/test_secret_cohort.py`.
