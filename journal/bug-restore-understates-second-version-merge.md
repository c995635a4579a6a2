# A restore understated the prior spend of a person whom version 2 had merged

Found by a model tester. After the upgrade and a backup, two hospitals stated equal values, one of them shared. The lost ledger had 4.9, and the restored one 3.4.
A plain restatement counted twice until its import was repeated.

**Cause.** An import gives such a merge its duplicates' values. The restore replayed the import without that step.

**Fix.** `prepare` converts the merge from the backup's duplicates, if a receipt has a new value for the person.

**Test.** `TestReplayedValueConvertsAMergeOfSecondVersion`.
