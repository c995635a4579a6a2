# Activation checkpointing around attention or an LSTM raised an exception

Found by a model tester. `train_model` raised `CheckpointError` before any charge.

**Cause.** The measurement of activations decomposed fused operators in the forward pass only. The backward pass recomputed the fused one, which saves other tensors.

**Fix.** The measurement has no backward pass.

**Test.** `test_checkpointed_fused_layer_matches_plain_loop`.
