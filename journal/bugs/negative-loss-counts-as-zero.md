# Evaluation counted a negative loss as 0

Found by a model tester. With `nn.PoissonNLLLoss`, a round released 0.60 for -2.48.

**Cause.** A loss is encoded in the range from 0 to `max_loss`.

**Fix.** `train_model` refuses PyTorch's Poisson and Gaussian losses where they can be negative. The package and the agent warn of any other negative loss.
Taking the synthetic variances as a lower bound was wrong: a second model tester's trained softplus released 0.06 for -0.91. Only `eps` and a bound that the variance's operators imply count,
as in `1 + exp(x)`. Counting only constants refused that loss, which a third tester found (`test_gaussian_loss_that_cannot_be_negative_is_accepted`).
The refusal at first advised adding 7, which exceeds the default `max_loss`. It now says that `max_loss` must rise too.

**Open.** Clients of version 2 share that encoding in one sum, so another range needs a new setting. No check can bound a formula: synthetic rows miss the tester's
case, and give negative values for valid losses, such as a divergence from targets that do not sum to 1.

**Test.** `test_loss_that_can_be_negative_is_refused`, whose formula is expected to fail.

**Since version 4,** a new study's encoding has negative losses. An earlier study's hash fixes its format, and `TestFirstFormatReportsTheTrueLossAndNoise` is the expected failure.
