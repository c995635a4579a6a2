# An interrupted read gave later patients other patients' records

Found by a model tester. After one slow answer over a pipe, one patient moved the sum by 58 clip norms.

**Cause.** A signal handler raised an exception inside `__getitem__`, and the late answer was then read as the next row's.

**Fix.** The interruption is removed. No exception is safe at an arbitrary point of the caller's code.

**Cost.** A [read that blocks](python-blocked-read-loses-sum.md) makes the round late again.

**Test.** `test_slow_read_is_not_interrupted`.
