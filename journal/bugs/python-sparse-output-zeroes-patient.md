# A sparse output left out each evaluated patient who had an unlabeled row

Found by a differential test of unused outputs. Such patients counted as zero, with a warning.

**Cause.** Unlabeled rows were removed with a boolean index, which a sparse tensor does not support.

**Fix.** They are removed with `index_select`.

**Test.** `test_evaluation_of_an_unlabeled_row_ignores_an_unused_output`.
