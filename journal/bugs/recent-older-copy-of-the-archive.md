# A restore accepted a recent copy of the archive beside a newer disk

- **Found by:** a model tester.
- **How it showed:** The only location was put back to a copy of a few seconds earlier. `restore prepare` succeeded without a warning, and the restored ledger lacked an acknowledged withdrawal that the node's disk had.
- **Cause:** A disk was compared only with the archive's settings, and a backup with nothing.
- **Fix:** One rule: a mark past the archive's end needs a stated bound. A leader proposes a mark only after a write has counted, so even an uncommitted one is true. `prepare` and `verify` read the marks from the log and the checkpoints of the configured node, [also if it runs](running-node-hides-an-older-archive.md). They open its directory read-only and without a lock, and use whichever part is readable. A backup stores each group's mark.
- **Rejected:** Comparing the ends of the logs. After every crash a disk is ahead by entries that were not acknowledged or that the share covers, and so is a backup of an outage. Nearly every restore would have been refused.
  A file of marks that each node rewrites: it adds a write a second, and the disks of version 4 would lack it.
- **Cost:** Those commands read the node's Raft log once. Nothing is added to a call.
- **Check:** Three nodes were killed ten times under transactions and enrollments, each time just after a backup. None of the 30 rehearsals, one for each disk with that backup, was refused.
- **Limits:** A mark follows its write by up to a second, so a copy of the last second can pass. A backup of version 4 has no marks. The calls on the disk are not recovered.
- **Tests:** `TestDiskOrBackupRevealsARecentOlderCopy`, its control `TestDiskAndBackupAheadOfTheArchiveBlockNoRestore`, and `TestMarksAreReadFromTheLogAndTheCheckpointOfADisk`.
  `TestRestoreFromARecentCopyOfTheArchiveUndoesNoCall` is expected to fail: with no disk, backup or `--lost-at`, the restore has only the copy, which equals the archive of a ledger that was lost at that time. The case of the last second is a race, and has no test of its own.
