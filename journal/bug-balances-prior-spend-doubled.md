# One prior spend was charged twice

Found by a model tester. A hospital stated 4 for a duplicate and, after the merge, 4 for the kept token: the total was 8. A shared total
that rose from 1 to 2 became 4.

**Cause.** A merge added the duplicate's total without its hospitals. An equal shared value was dropped without a record, and sharing was
checked only for a hospital's first value.

**Fix.** A merge copies the duplicates' values to the kept token, and a later value competes with the hospital's sum. The shared flag is
stored, and applied when the values are summed.

**Cost.** A bitmap for each hospital that shares values. A value that version 2 has already doubled stays doubled: it cannot be told from
two values that preceded the merge.

**Test.** `TestRepeatedValuesOfMergedTokensAreNoConflict`, `TestDeclarationsGiveTheDocumentedTotalInAnyOrder` and
`TestPersonsMatchTheReferenceModel`.
