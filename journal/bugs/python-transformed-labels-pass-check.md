# Some changes of the labels passed the evaluation's check

Found by a model tester. With `outputs /= 2` before `cross_entropy(outputs, labels - 1)`, or with grades grouped in the loss, a perfect model had accuracy 0 or 0.67.

**Cause.** An in-place operation on the logits raised, because they were a leaf, and that skipped the check. It also tried only classes 0 and 1.

**Fix.** The loss function receives a clone, and each of the first 256 classes is tried.

**Test.** `test_loss_that_transforms_labels_or_outputs_is_refused`.
