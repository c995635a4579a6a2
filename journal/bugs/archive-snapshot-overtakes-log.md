# Each snapshot could leave a hole after the previous one

Found by a model tester. With a snapshot every second, 2 of 28 runs of `backup verify` and of a rehearsal reported a missing entry of a healthy archive.
A flipped byte in each newest snapshot then made a restore refuse, although two snapshots are kept for that case.

**Cause.** A snapshot that finished before the next segment moved the gate's written index to its own, so the entries between were never written.

**Options.** Keeping the written index would close the hole, but a reader could still list a snapshot that is ahead of the log, and a new leader also
continues at the newest snapshot.

**Fix.** A snapshot waits until the segments have reached its index, at most a flush interval, unless it is the first or bridges a hole. The same runs
then had no failure in 28.

**Test.** `TestDamageOfEveryNewestSnapshotLosesNothing`.
