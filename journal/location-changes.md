# Changing the archive's locations

## The problem

Version 4 changed the locations inside the operator's call: it wrote markers, copied objects, deleted a marker, wrote the next record, and only
then committed. Model testers showed four ways in which a call that failed in between lost withdrawals or stopped the ledger. Each left storage
ahead of the catalog, and nothing brought the two together again.

## Options

These were compared by argument, and only the last was built.

| Option | Why not |
| --- | --- |
| Keep the order, and supersede an uncommitted record | A restore before the repair still loses writes. It stays as the migration for what version 4 has left. |
| Restore a deleted marker after a failure | A missing marker is the only sign of an absent mount. |
| One pending change that includes the copy | After the marker's deletion it can neither be cancelled nor finish if its target is lost, and it blocks the change that would replace the target. |
| Drop the location first, and copy afterwards | Readers of the history would not find a segment that only it has. |
| **A short pending change, and then a removal that is never cancelled** | Chosen. The pending part only adds a marker and a record, so cancelling it is safe. A location that is being removed stays listed, and further changes can be made. |

`update_archive` already replaced the whole settings on the condition of their version, so the state machine is unchanged.

## What the checks found

The fault test injects each fault at each storage call, with a node on old settings that writes until the marker is gone. Its first run lost a
history segment: one 404 from the removed location counted as "lost everywhere". A loss is now confirmed by a listing. The final copy runs twice, because
nothing would make up for one listing that omits an object.

`SCENARIO_CHANGE` of `spec/archive.pml` has two requests, cancellations, crashes of the leader, a writer with old settings and a restore at any moment. It has four seeded defects.

## Cost

- A change takes two commits in place of one, and a removal three. Each leaves a record of about 2 kB in every location.
- The locations cannot change while the cluster version is 4, because a node of that version would ignore a pending change.
- A removal cannot be cancelled.
- The leader lists each of up to 16 lost locations every 5 s.
