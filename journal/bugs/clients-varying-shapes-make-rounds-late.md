# Items of varying shapes were timed in batches

Found by a model tester. Sequences of 1 to 8 visits were estimated at 0.4 s, and every sampled round was late and charged for noise.

**Cause.** Only patients with the example's shapes are batched, and the estimate assumed that all have them.

**Fix.** With a secret sample, a dataset that is not a table is timed and computed one patient at a time, with a call for each row, unless
`has_uniform_shapes` is declared. Nothing may be read to find out.

**Cost.** A new keyword, without which such a dataset is not batched.

**Test.** `test_timing_includes_a_call_for_each_row_of_varying_shape` and
`test_items_are_batched_with_a_secret_sample_only_if_declared_uniform`.
