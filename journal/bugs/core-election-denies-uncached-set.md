# An election denied a shard's patients in a reservation by set

Found by a model tester. After a node was killed, a coordinator that had not cached the patients denied them after 1 s, for good under that key.

**Cause.** The enrollment cache gave a fetch 1 s, which is less than an election, and then marked the shard as down.

**Fix.** A fetch has the 3 s of a direct transaction. A round's join or reservation still waits only 1 s for it.

**Cost.** A silent shard is marked as down after 3 s, so joins with uncached patients wait for it during 2 s more.

**Test.** `TestUncachedSetIsVerifiedAcrossAnElection`.
