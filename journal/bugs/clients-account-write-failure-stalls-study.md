# An agent that could not write its account joined every attempt

Found by a model tester. With `max_dropout = 0`, its dropouts stopped the whole study.

**Cause.** The first write of an attempt follows the join, and its failure was not remembered.

**Fix.** After a failed write, `SelectPatients` fails until as many zeros can be appended.

**Cost.** The attempt that first meets the full disk is still a dropout.

**Test.** `TestFailedWritePreventsJoinsUntilOneSucceeds`.
