# An empty replica awaited a node that had left its group

- **Found by:** the simulation of outages, at seed 13,447, after an excuse had ceased to [suspend every absence](advised-excuse-awaits-absent-node.md).
- **How it showed:** A voter with an empty disk began to recover during a move. Its group then lost its leader, and needed that voter for a quorum. The voter awaited the node that had left, without end.
- **Cause:** An empty replica awaits its seeds, and each placement only added to them. The former member had deleted its replica, and so never replied. A leader's barrier usually ended the wait.
- **Fix:** Each placement replaces the seeds. A restart always did that.
- **Cost:** None.
- **Test:** `TestEmptyReplicaStopsAwaitingAFormerMember`.
