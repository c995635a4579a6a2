# A Python hospital whose rows all failed was charged for every round

Found by a model tester. With labels out of range, or a column of NaN, `train_model` returned normally.

**Cause.** The count of failed patients was only logged.

**Fix.** The agent [leaves over a noised count of failed patients](known-all-records-fail.md), and the program gets an error.

**Test.** `testFailingProgram`.
