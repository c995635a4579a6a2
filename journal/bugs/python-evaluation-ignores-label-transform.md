# Evaluation ignored a loss function's change of the labels or the outputs

Found by a model tester. With `cross_entropy(outputs, stages - 1)`, `1 - survived`, negated distances or an auxiliary column, a perfect model had accuracy 0.

**Cause.** A loss call with other tensors than the outputs and the labels was skipped, and those were read unchanged.

**Fix.** The model is refused before any charge if PyTorch's losses receive values that depend on both, and each of them has another class, another
number of columns, or scores that fall as the outputs rise. Smoothing, margins and temperatures pass.

**Cost.** One synthetic call for each of the first 256 classes.

**Open.** A change inside a formula of the caller's own is not seen (`test_formula_that_transforms_labels_is_refused`). Its operations do not show it:
`1 - labels` also occurs in every correct binary cross-entropy. Comparing losses on synthetic outputs would refuse cost-sensitive and ranking losses,
whose minimum need not be at the label, and refusing all formulas would end a documented use.

**Tests.** `test_loss_that_transforms_labels_or_outputs_is_refused` and `test_loss_that_keeps_the_classes_is_accepted`.
