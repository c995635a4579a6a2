# Gradient hooks were ignored

Found by a model tester. Hooks on parameters, activations and modules had no effect on the released step, so masked weights were trained.

**Cause.** `deepcopy` drops a parameter's hooks, and under vmap no tensor reports `requires_grad`.

**Fix.** A model whose tensors have hooks runs as the caller's own object, and is restored after each call. Calls are traced without vmap,
and any hook selects the loop.

**Cost.** Such models take the loop, and other threads must not use them during training.

**Test.** `test_gradient_hooks_take_effect`.
