# A restore understated the prior spend of a person whom version 2 had merged

Found by a model tester. After the upgrade and a backup, two hospitals stated equal values, one of them shared. The lost ledger had 4.9, and the restored one 3.4.
A plain restatement counted twice until its import was repeated.

**Cause.** An import gives such a merge its duplicates' values. The restore replayed the import without that step.

**Fix.** `prepare` converts the merge from the backup's duplicates, if a receipt has a new value for the person.

**Test.** `TestReplayedValueConvertsAMergeOfSecondVersion`.

A second model tester got the same totals from a backup that preceded the upgrade.

**Cause.** Every value was then replayed as that of its token alone. That selected a value which version 3 had not, and the equal shared value was dropped.

**Fix.** Only version 3 returns a duplicate count, so a value that has one is replayed by its rule. An interrupted call's value stays separate, and an equal
shared total then counts in full.

**Tests.** `TestValueWithADuplicateCountIsNotSeparate`, and three more cases of the test above.

A third model tester showed that the rule missed a shared value that equals the hospital's sum, or whose own call was interrupted. It also doubled a value after an
interrupted import that had been repeated with success.

**Fix.** The rule covers the first two, and a value that also has a response no longer counts as interrupted.

**Tests.** `TestAnsweredValueIsNotInterrupted`, and two more cases of the first test.
