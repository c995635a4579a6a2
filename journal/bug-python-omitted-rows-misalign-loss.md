# Omitting unlabeled rows broke losses that mask them

Found by a model tester, and caused by the [fix for ignored rows](bug-python-ignored-rows-dilute-loss.md). A perfect model of the next visit had a loss of 0.18.
With a tuple or a distribution as a regression's outputs, every patient with a NaN target counted as zero.

**Cause.** Rows were removed even if the loss function masks them, and relies on their positions. Removing them also required a tensor of logits.

**Fix.** A loss function receives all rows, as in training, if it has an `ignore_index`, or in a regression is finite for a synthetic NaN target. One that returns a
value for each row still does not, because the mean is then the package's. A regression's outputs may have any structure.

**Tests.** `test_loss_that_masks_unlabeled_rows_receives_all_rows` and `test_regression_with_nan_targets_accepts_any_outputs`.
