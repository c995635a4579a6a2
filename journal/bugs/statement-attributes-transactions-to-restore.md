# A statement showed real transactions as a restore's charge

A model tester found it after the restore at full size. A patient had less than the restore's share left. Their statement's `restore_units` then included all of their real direct transactions. The total was right.

The shard reported the nominal share, and the coordinator only limited it to the direct spend. A restore now stores the uncovered part for each such patient, about 25 bytes, and the statement subtracts it.
A merge still uses the whole share, because that also bounds the transactions whose records the restore may have lost. After a restore by version 4, the figure stays an upper bound.

Tests: `TestStatementHasOnlyThePartOfAShareThatWasCharged` and `TestStatementOmitsTheUnchargedPartOfARestoresShare`.
