# The `weight` of `l1_loss` was dropped

Found by a model tester. A model trained on masked targets, and the released step pointed the other way.

**Cause.** PyTorch 2.13 omits that argument when it calls a `TorchFunctionMode`, and both the loop and the tracer are one.

**Fix.** Each mode recovers it from the calling frame.

**Tests.** `test_weight_of_a_loss_applies`. `test_pytorch_omits_no_other_argument` reads the source of `torch.nn.functional`.
