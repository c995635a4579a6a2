# `restore prepare` ran beside a paused node that could commit alone

Found by a model tester. The ledger had several nodes and a `replica_count` of 1.

**Cause.** The check took one node of several for a minority.

**Fix.** One paused node also blocks `prepare` if a group of the backup has one voter. An applied restore has no placement, so the count of
nodes still decides for that source.

**Test.** `TestPrepareRefusesOnePausedNodeOfAnUnreplicatedLedger`.
