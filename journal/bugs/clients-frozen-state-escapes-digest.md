# Tensors in lists and NumPy arrays escaped the frozen digest

Found by a model tester. Each hospital drew its own random projection, and the step differed from the right one by its whole norm.

**Cause.** Only attributes that are themselves tensors counted as frozen.

**Fix.** The frozen tensors include numeric arrays, and what lists, tuples and dictionaries hold. An earlier release's digest and file,
which lack them, are still accepted.

**Cost.** For such a model, a new study needs the new package at every hospital, and an earlier study without any digest needs
`frozen_sha256`.

**Test.** `test_digest_covers_arrays_and_tensors_in_containers` and `test_files_without_nested_values_load`.
