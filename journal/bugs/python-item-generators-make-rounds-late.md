# A generator for each item made sampled rounds late

Found by a model tester. The timing passed, and the charged sum had 0 of 364 patients.

**Cause.** A patient's second read seeded every generator of the dataset again. The synthetic round has no second read.

**Fix.** It skips the generators that the first read left unchanged. **Test.** `test_second_read_does_not_seed_unused_generators`.
