# A Cox loss passed the gradient check

Found by a model tester, who gave `train_study` the Cox losses that people write, for 24 patients with one row each.

| Loss or examples | Norm of the round's sum | Before | Now |
| --- | --- | --- | --- |
| `log(cumsum + epsilon)`, with epsilon up to 1e-7 | Not computed | Refused | Refused |
| Epsilon 1e-6 or 1e-5 | 3e-5, 3e-4 | Accepted | Refused |
| One censored example, whose loss is 0 / 0 | 2e-7 | Accepted | Refused |
| Examples with 1 to 8 rows | 4e-7 | Accepted | Accepted |
| A penalty on the weights in the loss | 6e-3 | Accepted | Accepted |

**Cause.** The threshold, 1e-6 for each value, covered only rounding. And a result that was not finite was no evidence either way, so examples
that all gave NaN skipped the check.

**Fix.** Some example must have a finite gradient with a norm above 1e-4 in one tensor. A norm also suits a wide model, whose single values are small.
`train_model` leaves out those of its random rows that give no finite result, because they may be outside the loss's domain, as in `log(age - 18)`.

**The opposite error.** `train_model` refused a right loss that selects rows with `labels == 1` or `labels == 0`, because its random float labels never
had those values. Half of its fictitious patients now have integers in their float tensors. A loss that is zero for all values up to 1 needs `example_item`.

**Class weights.** Their check ran the loss under a dispatch mode that `torch.cond` rejected, and so never reached the loss. The mode now supports it.

**Rejected.** Checking only the smallest example would refuse a model that predicts the next visit, whose patients with one visit rightly give zero.
Requiring gradients that differ between examples would refuse the tutorial, which repeats one row. A threshold relative to `clip_norm` would refuse a
regression on large amounts, whose fictitious targets are below 1. So the last two rows are limits, which the manual states.

**Tests.** `test_loss_whose_gradient_is_zero_is_refused`, `test_examples_without_a_finite_gradient_are_refused`,
`test_loss_that_is_nan_only_for_the_adapters_random_values_is_accepted`, `test_loss_that_needs_float_labels_of_exactly_0_or_1_is_accepted` and
`test_loss_whose_weights_cancel_is_refused`.
