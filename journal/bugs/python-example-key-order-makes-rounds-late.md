# An example with another key order made every round late

Found by a model tester. Rounds were timed in batches, computed in the loop, and charged for noise.

**Cause.** A layout includes the order of a dictionary's keys.

**Fix.** A batch reorders the keys, but only if the call never iterates over them, because that would permute the features of
`torch.cat(list(inputs.values()))`. A warning counts patients who contradict `has_uniform_shapes`.

**Cost.** With a secret sample, a model that iterates is timed and computed in the loop.

**Test.** `test_items_with_another_key_order_are_batched` and `test_model_that_iterates_over_keys_gets_the_order_of_the_items`.
