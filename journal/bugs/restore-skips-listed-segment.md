# One 404 made a restore lose a withdrawal

- **Found by:** A model tester.
- **How it showed:** A proxy answered one read of the newest segment with 404. `restore prepare` exited with 0, and the patient had not withdrawn.
- **Cause:** The replay took every missing segment for a pruned one. So did the backfill on which `archive remove` relies, and the verification. Pruning then deleted the segment.
- **Fix:** One reader gives every read one of four results, and an object that its location still lists is unreadable, not absent ([the design](../archive-read-results.md)). The S3 client retries a 404 that has no S3 document.
- **Rejected:** Treating such an object as corrupt: corrupt objects are omitted, and pruned by their time.
- **Cost:** One listing for each location that lacks an object.
- **Tests:** `TestUnreadableSegmentIsNeitherOmittedNorDeleted`, `TestCorruptCopyDoesNotHideAnUnreadableOne`, `TestSegmentVanishesOnlyFromARunningLedger`, `TestOneStorageFaultLosesNothing`
