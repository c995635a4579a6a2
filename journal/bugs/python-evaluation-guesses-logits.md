# Evaluation read probabilities as logits

Found by a model tester. With a mean of sigmoids, a formula or TorchScript, and a loss such as `nn.MSELoss`, every prediction was at least 0.5.

**Cause.** Outputs were logits unless a sigmoid or softmax came last or `binary_cross_entropy` received them.

**Fix.** Logits need evidence too: a loss or a sigmoid that receives them, or a linear layer followed only by sums, scales and gates.
TorchScript's operators are followed. Any other binary model is refused before a charge, unless `returns_probabilities` declares it.

**Cost.** Logits such as `5 * tanh(x)` with a hinge loss need the declaration.

**Tests.** `test_probabilities_of_unknown_origin_are_not_read_as_logits`, `test_torchscript_outputs_are_interpreted` and
`test_logits_with_a_custom_loss_need_no_declaration`.
