# A loss counted an unlabeled row as a class or as a zero

Found by a model tester. A loss that indexes the log probabilities with the label -1 was 0.442 instead of 0.289. One with `torch.where(labels == 1, ...)`
and NaN was 0.321 instead of 0.167, and a focal loss with -100 was 0.355 instead of 0.502.

**Cause.** Three rules each assumed how a loss function treats a marker.

1. d15955c always removed unlabeled rows, which [broke losses that mask them](python-omitted-rows-misalign-loss.md) and rely on their positions.
2. 7a79f4d kept them if the function appeared to mask them, and misjudged several.
3. 7043b67 kept them if the loss was finite. But -1 selects the last class, and `NaN == 1` is false.

**Fix.** Before any charge, a synthetic row gets each of -1, NaN and `ignore_index`. Rows with that marker are removed if one of two equations holds:

- The loss equals that of one class but not that of another, and it depends on the row's outputs.
- At the first, the middle and the last row, the loss is (n - 1) / n times that of the other rows.

Otherwise the third rule applies. Dependence on the row's outputs is not enough, because a penalty on all outputs or a forecast of the next row has it too.

**Cost.** Up to 27 more synthetic calls at the start.

**Open.** The third rule alone applies to another negative index, a label that is a vector, and a regression. It also does on a GPU, where an index that
is out of range would disable the device. A loss that counts the row in another way meets neither equation: a model tester released 0.47 for 1.13 with label smoothing in the loss's own formula.
Its term for the unlabeled row cannot be told from a deliberate penalty on all outputs.

**Failed attempt.** Removing every negative index if the loss counts -1 fixed the test's case with -2. But a loss that indexes with the labels, masks only -2 and
weighs rows by position, which is right today, then gave 3.23 instead of 4.29. A synthetic row for -2 itself is untried, and would leave -3 open.

**Tests.** `test_masked_marker_is_not_taken_for_a_class` and `test_marker_that_the_loss_counts_is_left_out`, whose cases with -2, with a sum of terms and with a regression are expected to fail.
