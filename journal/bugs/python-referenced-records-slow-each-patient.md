# Each call compared all records that the loss function's owner held

Found by a model tester. A round of a linear model with 2,000 patients was estimated at 257 s, and refused.

**Cause.** Only instances of `Dataset` were left out of the state to restore.

**Fix.** A list or tuple that is passed as a dataset is left out too. Other referenced records and large writable arrays are still compared,
and a warning says so if that dominates a call.

**Test.** `test_list_of_items_is_neither_copied_nor_restored`.
