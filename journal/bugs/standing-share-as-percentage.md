# A standing approval took 5% for five allowances

Found by a model tester. `pomona agent standing approve --share 5` succeeded, because the limit was 10. Every study of a standing approval charges
all patients of one table, so such a share bounded nothing.

**Fix.** The limit is 1. A hospital whose table has new patients creates a further approval. `--share 1` is still ambiguous, and means the whole allowance.

**Test.** The case `percentage` in `approval/standing_test.go`.
