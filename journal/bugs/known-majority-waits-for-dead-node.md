# With a node down, a restart of another stopped every group

Found by a model tester. With one of three nodes down, a second was restarted with SIGTERM and its intact disk, and no group had a leader until an
operator excused the first.

**Cause.** A disk cannot show that it is not an old copy, so every start recovers, and that needed all voters or a leader with a quorum of the others.

**Fix, for a clean stop.** The stopping replica leaves Raft, and gives its final term and log position to a fixed set of witnesses that is a majority with it. Its
next incarnation recovers from those alone, if some log reaches that position. Nothing is stored on its own disk, so a copy of the disk gains nothing. A witness
drops the notice at any event by which another incarnation could have recovered; `replica/witness.go` has the argument. Three voters with one down, and five with two down, now
survive a restart.

**Fix, for a second stop before the recovery,** as after a start with a wrong port (found by a model tester). The witness had reserved the notice for that
incarnation, and could not tell that it was never used. Such an incarnation now ends its recovery for good and says so, and the witness disregards it, its
delayed requests included.

**What remains, and why.** Take voters A, B and C, with C down and A restarting from a disk that ends at index 10.

- *A crashed.* B cannot tell this from a history in which A and C committed index 11 while B was cut off, and A's disk was then replaced by a copy. A and B hold
  the same bytes in both, so any rule that serves in the first loses an entry in the second. Only a counter that no copy can roll back would tell them apart.
- *C went down after A's stop, and was its witness.* If either B or C sufficed, two incarnations could each use one of them, and the second would miss the first's
  acknowledgements.
- *A and B both stop,* as when the whole cluster stops and C does not return. Their disks could name each other's stops, and lose that record at the next start.
  That is safe if at most one disk is old. But two snapshots of the stopped cluster hold exactly those bytes, and that is how disks are usually copied. Today such a pair
  waits for C and takes its log. With the record it would serve without the later charges, so it was not built.

These wait for the missing node, or for `node excuse`, unless it is already recorded as [absent](../absent-voters.md).

**Cost.** A stop takes two more round trips, and 1 s if no witness answers. It works from cluster version 3, because it adds four messages. A stop before the recovery takes 0.25 s.

**Tests.** `TestMajorityResumesAfterCleanRestartsWhileANodeIsDown`, and the scripted tests of `witness_test.go`, which fail without each of five rules.
`TestReplicationIsSafeAndLiveUnderCleanStops` adds clean stops to the simulation's faults, and checks that each witnessed recovery follows a stop of the last
recovered incarnation. It passed seeds 1 to 50,000, with 77,751 such recoveries. Of three seeded defects it found two, at seeds 11 and 3,879. It missed a witness that ignores other leaders in 4,000 seeds, so that rule rests on the
argument and its scripted test.

For the second stop, `TestCleanStopBeforeRecoveryKeepsNotice` and `TestReplicaThatStopsBeforeRecoveryNeverRecovers`. The simulation repeats 30% of its clean stops
just after the restart. It found two seeded defects of the new rule, both at seed 17.
