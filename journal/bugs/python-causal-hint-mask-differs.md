# A batch applied an attention mask that PyTorch ignores

Found by a model tester. With `is_causal=True` and finite biases in the mask, the step was wrong by 49 for a norm of 52.

**Cause.** The decomposition did not read `is_causal`. Three more differences were `contextlib.suppress`, comparisons with a wider
0-dimensional tensor, and infinite logits in `binary_cross_entropy_with_logits`.

**Fix.** The decomposition follows PyTorch's rule, that loss uses its own kernel, and the other two take the loop.

**Cost.** An embedding or a classification loss inside any `with` block takes the loop.

**Test.** `test_further_arguments_match_plain_call` and `test_call_outside_the_allowlist_takes_the_loop`.
