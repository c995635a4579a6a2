# Ignored rows changed the released loss

Found by a model tester. With `reduction="none"` and labels of -100, the loss was 0.27 instead of 1.10. With NaN targets in a regression, it was `max_loss`.

**Cause.** Rows with `ignore_index` were left to the loss function, whose zeros counted in the mean. Regression omitted no row.

**Fix.** The loss function receives neither kind of row, [unless it masks them and reduces](python-omitted-rows-misalign-loss.md).

**Cost.** If the model combines rows, a patient with such a row is computed alone.

**Tests.** `test_unreduced_loss_omits_ignored_rows` and `test_regression_omits_rows_whose_targets_are_nan`.
