# A model with a sparse buffer could not be exported

Found by a model tester. `get_frozen_tensors` raised RuntimeError.

**Cause.** Only the digest converted a sparse tensor.

**Fix.** It is exported dense, and loaded in the buffer's layout.

**Test.** `test_sparse_buffer_is_saved_and_loaded`.
