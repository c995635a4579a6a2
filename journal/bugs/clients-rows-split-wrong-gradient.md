# A patient's rows were split although the model combined them

Found by a model tester. Imputing from a patient's other visits, or counting years since the first, gave steps with errors of 12% and 32%.

**Cause.** Row independence was tested on examples, which had no NaN and no integer above 1.

**Fix.** In [the redesign](../python-traced-batches.md), rows are split only if every traced operation keeps the row dimension apart.

**Cost.** Patients with more than 16 rows take the loop.

**Test.** `test_rows_that_a_model_combines_share_a_slot`.
