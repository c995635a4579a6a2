# A lazy dataset never finished loading

Found by a model tester. Every patient timed out, and every round was charged for noise.

**Cause.** Each interruption discarded the partial load, and the next patient started it again.

**Fix.** The [interruption is removed](python-interrupted-read-shifts-records.md).

**Test.** `test_slow_read_is_not_interrupted`.
