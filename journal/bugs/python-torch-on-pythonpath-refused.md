# Every model was refused if PyTorch came from PYTHONPATH

Found by a model tester. The error named an iterator inside PyTorch.

**Cause.** Only the interpreter's own directories counted as libraries, so PyTorch's globals were saved as the program's.

**Fix.** So do PyTorch, NumPy, this package, and whatever a distribution on the search path lists in its `RECORD`.

**Test.** `test_distribution_on_the_search_path_is_a_library`.
