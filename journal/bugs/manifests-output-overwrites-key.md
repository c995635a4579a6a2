# `--output` overwrote a private key

Found by a model tester. `model download --output ca.key` destroyed the authority's only key.

**Cause.** The output files of `model download`, `reconcile` and a reservation replaced any regular file.

**Fix.** They refuse a file that holds a PEM private key or a backup key. It has no cost.

**Test.** `TestOutputFileReplacesNoPrivateKey`.
