# Evaluation read averaged probabilities as logits

Found by a model tester. With a mean of sigmoids and a loss such as `nn.MSELoss`, every prediction was at least 0.5.

**Cause.** Outputs were logits unless a sigmoid or softmax came last or `binary_cross_entropy` received them.

**Fix.** Outputs that only reductions, concatenation and arithmetic compute from probabilities are refused before any charge, unless a loss
shows their meaning. That also refuses logits such as `10 * sigmoid(x) - 5` with a custom formula as the loss. Probabilities of any other
origin, such as TorchScript, are still read as logits.

**Test.** `test_transformed_probabilities_need_a_loss_that_interprets_them` and `test_logits_that_depend_on_a_sigmoid_are_evaluated`.
`test_probabilities_of_unknown_origin_are_not_read_as_logits` shows the open part.
