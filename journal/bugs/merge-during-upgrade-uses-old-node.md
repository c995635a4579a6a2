# During a rolling upgrade, a merge ran on a node of version 2

Found by a model tester. With two of three nodes upgraded, `patients merge` exited with 0, and exhausted a person who had no spend.

**Cause.** The upgraded nodes answered `UNAVAILABLE`, so the library tried the remaining one, which does not check a merge's direction.

**Fix.** The library asks each node for the cluster version before it sends a merge, and treats one below 3 as `UNAVAILABLE`.

A second tester showed that a restore replayed that merge from its receipt. The receipt is now marked as unsent, and for such a merge a restore chooses the
direction in which both policies have capacity.

**Cost.** One more round trip for each call of a merge. The new command line cannot merge on a cluster of version 2.

**Not fixed.** If version 2 kept the token at whose Rényi order the duplicate's policy has no capacity, the person stays exhausted. Any allowance at that order would
exceed the duplicate's epsilon, so only the opposite merge could give some. Shards, backups and receipts all join merges in any order because a duplicate
stays one. A reversal would let a delayed command or a restore leave both tokens usable, so it was not built.

**Tests.** `TestNodeOfAnEarlierVersionGetsNoMerge` and `TestRestoreKeepsTheOrderOfAnUnsentMergeThatHasCapacity`.
`TestRepetitionFreesAPersonWhomSecondVersionMergedAtTheWrongOrder` is the expected failure.
