# A prior spend was charged twice after a restore of version 2

Found by a model tester. After that restore and the upgrade, a hospital without prior spend imported a patient of the gap before the one
that had stated 1. The total was 2.

**Cause.** Version 2 kept only the sum of a lost patient's values. The first enrollment charged its undeclared part as spend of the gap, to
which later declarations were added.

**Fix.** From version 3 that sum is a lower bound of the declared total.

**Cost.** Until its hospitals repeat their imports, another hospital's new value counts only beyond that bound. A patient whom version 2
enrolled again keeps the overstated total, because its charge is not stored separately.

**Test.** `TestLostTotalOfSecondVersionIsALowerBound`.
