# Evaluation ignored a wrapped loss

Found by a model tester. A perfect classifier was released with accuracy 0.23 if a lambda called `nn.BCELoss`.

**Cause.** Only the outermost callable's type and attributes were inspected.

**Fix.** A synthetic call records which of PyTorch's losses receive the logits and the labels, through views and conversions. Losses that
disagree are refused. Without such a loss, the result of a sigmoid or softmax is a probability.

**Test.** `test_binary_labels_and_probabilities_follow_the_loss`, `test_rows_without_a_label_are_left_out` and
`test_losses_that_disagree_are_refused`.
