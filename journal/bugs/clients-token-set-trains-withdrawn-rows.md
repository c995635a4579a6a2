# A set of tokens paired rows with other patients

Found by a model tester. With `set(tokens)`, the model was trained on the rows of 10 of 20 withdrawn patients.

**Cause.** Only the number of tokens was checked.

**Fix.** A set is refused.

**Cost.** None.

**Test.** `test_invalid_arguments_are_refused_before_joining`.
