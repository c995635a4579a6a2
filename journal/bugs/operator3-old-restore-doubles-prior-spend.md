# A prior spend was charged twice after a restore of version 2

Found by a model tester. After that restore and the upgrade, a hospital without prior spend imported a patient of the gap before the one
that had stated 1. The total was 2.

**Cause.** Version 2 kept only the sum of a lost patient's values. The first enrollment charged its undeclared part as spend of the gap, to
which later declarations were added.

**Fix.** From version 3 that sum is a lower bound of the declared total.

**Not fixed.** Two cases remain, for lack of stored data.

- The restored total has no hospitals. With a total of 30, south's 35 is either its own raised value, for a total of 35, or a new one beside north's,
  for 65. Adding it would double every raised value for good. The lower bound errs low only until north repeats its import, which a restore requires.
  `TestNewValueIsAddedToALostTotalOfSecondVersion` is the expected failure.
- For a patient whom version 2 enrolled again, the undeclared part left the balance like a transaction's cost. It depends on the first import's value,
  which later imports overwrite and no access record has. The shard cannot tell it from true spend, so a refund could lower that.
  `TestUpgradeGivesTheTruePriorSpendWithoutACorrection` is the expected failure.

**Test.** `TestLostTotalOfSecondVersionIsALowerBound`.
