# A raised prior spend was added to its own value of version 1

Found by a model tester. A hospital that had stated 2.25 under version 1 stated 2.5 after the upgrade, and the total was 4.75.

**Cause.** The old value has no hospital, and was cancelled only while a declaration equalled it.

**Fix.** The shard records which hospitals had enrolled the patient on entering version 3. The old value belongs to one that has ever
repeated it, or to the only one. Among several, it adds only what the lowest of their values leaves uncovered. The next import repairs a
total of version 2.

**Cost.** If the operator imported the old value without a hospital, and the patient's only hospital states another, the total is too low
until the operator repeats its import, as the upgrade requires.

**Test.** `TestDeclarationsGiveTheDocumentedTotalInAnyOrder`.
