# A table with a sparse column was charged for noise

Found by a model tester. All 300 patients counted as zero.

**Cause.** The synthetic rows are dense, so the checks passed, but a sparse tensor cannot be indexed.

**Fix.** A sparse or nested column is refused before joining.

**Test.** `test_sparse_column_is_refused`.
