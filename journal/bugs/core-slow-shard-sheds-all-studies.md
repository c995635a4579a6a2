# One slow shard made the ledger shed the rounds of all studies

Found by a model tester.

- **How it showed:** With two slow followers of one shard, 34 of 72 rounds were released, and all 72 if they were down.
- **Cause:** A node's backlog was the longest commit delay of any group that it leads. The round pool then ran one reservation at a time, each waiting
  for that shard.
- **Fix:** A shard's commit delay does not count while another group of the node commits promptly through other followers.
- **Cost:** None.
- **Test:** `TestShardWithSlowFollowersIsNotTheNodesBacklog`.
