# A batch ignored the `except` clause of an installed model

Found by a model tester. A model from a wheel mapped unknown codes to one entry by catching `IndexError`. Its 300 such patients counted as zero.

**Cause.** The tracer looked for handlers only in code that no distribution had installed.

**Fix.** It skips only the frames of PyTorch and of this package. A library that calls an embedding or a classification loss inside `try` or `with` is now computed alone, and so is slower.

**Test.** `test_exception_handler_of_an_installed_package_takes_effect`.
