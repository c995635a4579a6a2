# A patient whose rows nearly cancel was clipped too far

Found by a model tester. The step had norm 19 instead of 297.

**Cause.** To bound rounding errors, a factored gradient's norm counted as at least a 128th of the sum of its rows' norms.

**Fix.** If that floor would change the patient's scale, their product is formed alone, and clipped as a stored gradient is.

**Cost.** Such a patient takes about the time of the loop, which a round's estimate does not include.

**Test.** `test_rows_that_nearly_cancel_are_not_clipped_further`.
