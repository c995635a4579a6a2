# NaN weights at an `EmbeddingBag`'s padding zeroed patients

Found by a model tester. 90 of 100 patients counted as zero although their gradients were finite.

**Cause.** The decomposition multiplied by a mask, and NaN times zero is NaN.

**Fix.** It selects with `where`.

**Cost.** None.

**Test.** `test_random_compositions_match_plain_loop`.
