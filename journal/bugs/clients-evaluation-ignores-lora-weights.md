# Evaluation ignored an adapter's trained weights

Found by a model tester. A model with accuracy 0.92 was reported with 0.48.

**Cause.** `eval()` merged the adapter once, with the initial weights.

**Fix.** Each round calls `train()`, loads its weights, and then calls `eval()`. If that uses a tensor, the model takes the loop, because a
trace would keep stale constants.

**Cost.** Such a model is evaluated one patient at a time.

**Test.** `test_state_that_eval_derives_uses_the_weights_of_each_round`.
