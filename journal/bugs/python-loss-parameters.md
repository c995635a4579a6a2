# A loss module's parameters were silently frozen

Found by a model tester. Each hospital trained toward its own random class weights.

**Cause.** Only the model's tensors were compared with the study's.

**Fix.** The checks refuse a loss whose autograd graph has a trainable tensor outside the model.

**Test.** `test_trainable_tensor_outside_the_model_is_refused`.
