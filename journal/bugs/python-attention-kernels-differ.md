# Results differ from those of PyTorch's fused attention kernels

Found by a model tester. With a mask of -1e9 on all of a query's keys, a batched step had norm 49 and the plain loop's 75. An encoder with a padding mask had a
released loss of 0.001, and 0.165 in inference.

**Cause.** In the CPU kernel's backward pass, -1e9 absorbs the logarithm of the key count, so its gradient is wrong. Batches differentiate the softmax.
The inference path of `nn.TransformerEncoder` gives zeros at padded positions, whereas an evaluation measures the function that was trained.

**Open.** Batches could match that kernel only by computing a wrong gradient, and another kernel in the package's loop would still differ from a plain loop.
Two changes of the loop were built. Each gave the true gradient for the operator and for an encoder layer, also with checkpointing, but broke models that train correctly today.

| Attempt | Result |
| --- | --- |
| Use PyTorch's reference kernel | It raises an exception for a mask with `is_causal`, and its strides make `.transpose(1, 2).view(...)` fail. |
| With a floating-point mask, copy the batches' formula into the fused result's layout | A `forward` that differentiates a checkpoint fails, and TorchScript keeps the wrong gradient. An encoder layer converts boolean masks too, and took 812 ms instead of 102 to 139 at 2,048 positions. |

The reference kernel with special cases for those strides and for `is_causal` is untried.

**No bug in the encoder's evaluation.** It equals the loss that training minimizes (`test_encoder_with_padding_is_evaluated_as_it_is_trained`). The inference path cannot
define a patient's result: a row's padded position was zero when the row ran alone, and had the trained function's value in a batch with a row that is padded on the left.
The manual gives the setting with which inference equals an evaluation.

**Test.** `test_attention_whose_keys_all_have_a_finite_mask_matches_plain_loop` passes against PyTorch's reference kernel, and is expected to fail against the fused one.
