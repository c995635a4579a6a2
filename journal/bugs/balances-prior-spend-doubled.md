# One prior spend was charged twice

Found by a model tester. A hospital stated 4 for a duplicate and, after the merge, 4 for the kept token: the total was 8. A shared total
that rose from 1 to 2 became 4.

**Cause.** A merge added the duplicate's total without its hospitals. An equal shared value was dropped without a record, and sharing was
checked only for a hospital's first value.

**Fix.** A merge copies the duplicates' values to the kept token, and a later value competes with the hospital's sum. The shared flag is
stored, and applied when the values are summed.

**Cost.** A bitmap for each hospital that shares values.

**Not fixed.** A value that version 2 has already doubled stays doubled. That version stored each token's highest value without its time, and an
access record has no amount. So 4 for the kept token after the merge, which is a total of 4, left the same state as 4 before it, which is a total of 8.
Lowering the first would understate the second. `TestValueThatIsRestatedForTheKeptTokenCountsOnce` is the expected failure.

**Test.** `TestRepeatedValuesOfMergedTokensAreNoConflict`, `TestDeclarationsGiveTheDocumentedTotalInAnyOrder` and
`TestPersonsMatchTheReferenceModel`.
