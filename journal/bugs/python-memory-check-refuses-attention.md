# The measurement of activations refused valid attention models

Found by a model that tried [other attention kernels](python-attention-kernels-differ.md). Before joining, `train_model` raised an exception for
`scaled_dot_product_attention(...).transpose(1, 2).view(...)`, for bfloat16 attention with a boolean mask, and for a `forward` that differentiates
checkpointed attention. A plain loop trains all three.

**Cause.** To count a fused operator's memory, the measurement replaced it with its decomposition, which has other strides, dtypes and saved tensors.

**Fix.** The decomposition only records its memory, and the model receives the operator's own result, as it does while it is traced.

**Cost.** The estimate counts each fused operator's output twice.

**Test.** `test_model_that_needs_the_fused_attention_result_matches_plain_loop`.
