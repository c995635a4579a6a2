# Omitting unlabeled rows broke losses that mask them

Found by a model tester, and caused by the [fix for ignored rows](python-ignored-rows-dilute-loss.md). A perfect model of the next visit had a loss of 0.18.
With a tuple or a distribution as a regression's outputs, every patient with a NaN target counted as zero.

**Cause.** Rows were removed even if the loss function masks them, and relies on their positions. Removing them also required a tensor of logits.

**Fix.** The loss function first receives all rows, as in training, and only the labeled ones if that raises or is not finite. A first fix classified
loss functions on synthetic rows, and missed several. Rows are still removed at once if the package takes the mean of a value for each row, or if a loss
would take their marker for a label. A regression's outputs may have any structure.

**Cost.** A second loss for such patients, which the timing omits. [Some finite losses count such rows](python-marker-counted-as-class.md).

**Tests.** `test_finite_loss_of_all_rows_is_released`, `test_loss_that_masks_unlabeled_rows_receives_all_rows` and `test_regression_with_nan_targets_accepts_any_outputs`.
