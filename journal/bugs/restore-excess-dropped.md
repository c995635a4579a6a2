# A restore dropped a reported overspend

Found by a model tester. An excess of 1.07 became 0.

**Cause.** Prior spend was replayed first, and the gap's charge then stopped at the allowance.

**Fix.** The gap is charged first.

**Cost.** The reported excess includes the gap's worst case.

**Test.** `TestRestoreRecordsExcessAndKeepsFinishedMerge`.
