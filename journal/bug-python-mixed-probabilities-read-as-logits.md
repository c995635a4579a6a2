# Weighted probabilities were read as logits

Found by a model tester. `sigmoid(heads) @ weights`, clamped in the loss function before `binary_cross_entropy`, had accuracy 0.5 instead of 1.

**Cause.** The product counted as a linear layer, and the clamp then hid the loss that received it. One column of `log_softmax` also counted as a logit.

**Fix.** A clamp in the loss function keeps the outputs' origin. One column of `log_softmax` is refused.

**Open.** With a loss such as `nn.MSELoss` and no `returns_probabilities`, the product is still read as logits
(`test_weighted_probabilities_with_an_ambiguous_loss_are_refused`). Refusing it was tried, and also refused a linear layer after a hidden sigmoid.

**Tests.** `test_weighted_probabilities_with_a_clamping_loss_are_not_read_as_logits` and `test_single_log_probability_is_refused`.
