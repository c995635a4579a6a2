# Evaluation missed an inherited or wrapped `ignore_index`

Found by a model tester. With a class attribute, `torch.compile` or TorchScript, ignored rows counted, and a perfect model had accuracy 0.5.

**Cause.** Only the instance's `__dict__` was read.

**Fix.** The attribute is read with `getattr`, also through a bound method or a `partial`.

**Test.** `test_ignore_index_of_a_class_or_a_wrapped_loss_applies`.
