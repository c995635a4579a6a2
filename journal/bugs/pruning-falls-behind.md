# Pruning fell behind for good in a bucket that answers in 30 ms

- **Found by:** A model tester.
- **How it showed:** Five nodes wrote 75 segments a second, and pruning read 30. The bucket grew without bound, and a returning location was not caught up.
- **Cause:** Pruning read one segment at a time, and deleted only at the end of its pass. The backfill follows it.
- **Fix:** The locations are pruned in parallel, and so are eight writers' segments in each. A batch of eight is read while the previous one is deleted. An unreadable segment stops only its own writer's pruning.
- **Rejected:** A binary search for the first needed segment. A needed segment of one group can precede an obsolete one of another. Four writers at a time, in one location after another, left a log of 77 s at an interval of 12 s.
- **Cost:** Up to 64 segments of each location are in memory at a time.
- **Limits:** The backfill still waits for a pass of pruning.
- **Tests:** `TestPruningOutrunsItsWritersAndKeepsAllAfterANeededSegment`
