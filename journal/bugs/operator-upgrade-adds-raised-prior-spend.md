# A raised prior spend was added to its own value of version 1

Found by a model tester. A hospital that had stated 2.25 under version 1 stated 2.5 after the upgrade, and the total was 4.75.

**Cause.** The old value has no hospital, and was cancelled only while a declaration equalled it.

**Fix.** The shard records which hospitals had enrolled the patient on entering version 3. The old value belongs to one that
repeats it, and is replaced once all of them have stated only higher values. Importing the old value repairs a total of version 2.

**Cost.** If the operator imported the old value without a hospital, and the patient's only hospital states a higher one, the total is too low
until the operator repeats its import. That hospital's import lists a conflict that says so. See
[the first version of this fix](balances2-upgrade-lowers-first-version-spend.md), which also lowered stored totals.

**Test.** `TestDeclarationsGiveTheDocumentedTotalInAnyOrder`.
