# Probabilities were read as logits

Found by model testers. Perfect models had an accuracy of 0.3 to 0.7: `sigmoid(heads) @ weights`, one column of `log_softmax`, and a model that
applies its sigmoid only in `eval()` mode.

**Cause.** Any product counted as a linear layer, and a clamp hid the loss that received it. A loss for logits overrode a final sigmoid.

**Fix.** A weighted sum of probabilities, and outputs whose logarithm the loss takes, need `returns_probabilities` unless the loss shows their meaning.
A clamp in the loss function keeps the outputs' origin. One column of `log_softmax`, an output whose exponential the loss uses as a
probability, and a probability that goes to a loss for logits, are refused.

**Cost.** A linear layer directly after a hidden sigmoid is the same computation, so with a loss such as `nn.MSELoss` it needs `returns_probabilities=False`.

**Tests.** `test_weighted_probabilities_with_an_ambiguous_loss_are_refused`, `test_weighted_probabilities_with_a_clamping_loss_are_not_read_as_logits`,
`test_outputs_whose_logarithm_the_loss_takes_are_not_read_as_logits`, `test_single_log_probability_is_refused`,
`test_output_whose_exponential_is_a_probability_is_refused` and
`test_probabilities_that_go_to_a_loss_for_logits_are_refused`.
