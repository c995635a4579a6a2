# Failing patients made every sampled round late

Found by a model tester. With 5% of 90,000 patients having a code outside the table, all were charged in each round for only noise.

**Cause.** A batch that raised was bisected, and the estimate allowed for one failure in a round.

**Fix.** No value makes a batch raise. The six allowlisted operations that reject values mark the slot instead, so a failing patient costs
what any other does. Bisection is gone.

**Cost.** A range check in those operations.

**Test.** `test_invalid_patients_count_as_zero_and_add_no_work`.
