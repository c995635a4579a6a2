# One patient's row count ended an evaluation round

Found by a model tester. `train_model` raised an error for a patient with five rows, of which the model scored four.

**Cause.** The outputs were checked only for 1 to 3 rows, and a batch does not handle errors.

**Fix.** A row count is batched only if its outputs fit the task. In the loop, such a patient counts as zero.

**Test.** `test_row_count_whose_outputs_do_not_fit_costs_only_that_patient`.
