# A restore silently lacked calls if every location lacked the newest log

- **Found by:** A model tester.
- **How it showed:** A location that had been replaced as lost returned. `backup verify` called it intact, and a restore from it lost a withdrawal. An older copy of the only location did the same.
- **Cause:** Such an archive is consistent, and nothing outside it was consulted.
- **Fix:** `verify` and `prepare` compare the records with the settings of the running nodes, of the configured node's disk and of the replayed catalog. An archive that ends over 15 minutes before the command needs `--lost-at`, and bounds if it ends before that ([the design](../archive-read-results.md)).
- **Cost:** Most real restores need `--lost-at`. That of a ledger that was idle also needs bounds of 0.
- **Limits:** An older copy that ends within 15 minutes of the command is detected only with `--lost-at`, or by [a disk or a backup](recent-older-copy-of-the-archive.md).
- **Tests:** `TestNodesAndDisksRevealAReplacedLocation`, `TestArchiveThatEndsLongAgoNeedsTheTimeOfTheLoss`, `TestOldEndNeedsTheTimeOfTheLoss`
