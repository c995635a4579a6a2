# Results differ from those of PyTorch's fused attention kernels

Found by a model tester. With a mask of -1e9 on all of a query's keys, a batched step had norm 49 and the plain loop's 75. An encoder with a padding mask had a
released loss of 0.001, and 0.165 in inference.

**Cause.** In the CPU kernel's backward pass, -1e9 absorbs the logarithm of the key count, so its gradient is wrong. Batches differentiate the softmax.
The inference path of `nn.TransformerEncoder` gives zeros at padded positions, whereas an evaluation measures the function that was trained.

**Open.** Batches could match that kernel only by computing a wrong gradient, and another kernel in the package's loop would still differ from a plain loop.
The manual gives the setting with which inference equals an evaluation.

**Test.** `test_attention_whose_keys_all_have_a_finite_mask_matches_plain_loop` passes against PyTorch's reference kernel, and is expected to fail against the fused one.
