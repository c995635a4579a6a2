# `load_weights` failed halfway for an expanded buffer

Found by a model tester, in one process. It raised RuntimeError after it had changed other tensors.

**Cause.** PyTorch cannot copy into elements that share memory.

**Fix.** It copies into the stored elements, and first refuses a value that they cannot hold.

**Test.** `test_expanded_buffer_is_loaded_or_refused_without_a_change`.
