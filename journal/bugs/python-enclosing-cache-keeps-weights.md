# Inside `torch.autocast`, every round used the synthetic weights

Found by a model tester. The released step had a cosine of -0.27 with the true one, without a warning.

**Cause.** Autocast keeps each parameter's cast until its outermost block ends. The checks filled that cache, and writing a round's weights left it.
`parametrize.cached` did the same.

**Fix.** Both caches are cleared before and after each call, and each change of the weights.

**Test.** `test_cache_of_an_enclosing_block_keeps_no_weights`.
