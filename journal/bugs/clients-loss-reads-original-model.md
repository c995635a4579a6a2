# A loss read the caller's model instead of the copy that ran

Found by a model tester. A penalty in `model.penalty` was dropped if the loss was a `partial` or a module.

**Cause.** Only plain functions were rebound to the copy.

**Fix.** Rebinding is gone. A copy is used only if nothing that it reaches is an original of a copied object. Otherwise the caller's own
objects run, and are restored after each call.

**Cost.** Two more copies of the weights for each patient, and other threads must not use such a model during training.

**Test.** `test_loss_reads_the_model_that_ran`.
