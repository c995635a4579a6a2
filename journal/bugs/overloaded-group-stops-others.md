# One overloaded shard or slow decision group stopped other work

Found by a model tester, from the code. One shard's full queue failed a whole reservation, and in a simulated node a decision group with commits of 1.5 s
made its leader shed the rounds of another group.

**Cause.** A shard's refusal was returned to the caller. A node had one pool and one gate for all rounds, which followed the longest commit delay.

**Fix.** A reservation repeats a refused call until the shard's timeout, and then leaves the shard out. If most shards refuse, the caller gets the refusal.
A decision group that waits for its own followers has its own pool and gate, so it still sheds its own rounds.

**Cost.** A shard that is overloaded for the whole timeout denies its patients, as a slow one does. A slow group shows only beside a group of the same leader
that commits promptly through other followers.

**Tests.** `TestReservationOmitsOneOverloadedShard`, `TestMarkedCallIsRepeatedAfterOverloadUntilItsDeadline` and `TestSlowDecisionGroupShedsNoRoundOfAnother`.
