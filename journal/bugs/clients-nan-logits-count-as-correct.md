# NaN logits counted as class 0

Found by a model tester. Patients of class 0 with NaN features had accuracy 1.

**Cause.** `argmax` returns the index of the first NaN.

**Fix.** The prediction is NaN, which counts as incorrect.

**Cost.** None.

**Test.** `test_logit_that_is_not_a_number_predicts_no_class`.
