# A call waited for two writes of a slow location

- **Found by:** a model tester.
- **How it showed:** With writes of about 1 s, studies with a `period` of 2 s stalled.
- **Cause:** A node started its next write only when the last had counted, or after a second. A round waits for its shards only 1 s if its period is up to 5 s, and that includes their wait for the archive.
- **Fix:** If the last segment took 0.45 s to its first copy, an urgent write overtakes after a third of that time. Overtaking was already a part of the protocol. The fourth pending write stays reserved for a location that hangs.
- **Rejected:** Segments with only the new entries, which would also overlap under heavy load, but must then count in order. A longer wait for shards: one dead shard would then stall these studies.
- **Cost:** A slow location gets up to three times the writes, with repeated entries. Each still waits for its predecessor's transfer at 2 Mbit/s, so segments of hundreds of kilobytes gain nothing.
- **Limit:** Writes of 1 s still stall periods of up to 5 s. For 2 s no fix exists, because a round waits twice.
  `TestRoundWithAShortPeriodWaitsForASlowArchive` is expected to fail. It compares the timeout that a study's defaults give with the write's duration, and runs no round.
- **Test:** `TestWaitingCallDoesNotQueueBehindTheWriteOfASlowLocation`.

Real processes on a busy machine, with one delayed bucket, four hospitals, and an enrollment about every two seconds. Each figure is from one run of 24 s.

| A write | `period` | Rounds before; after | An enrollment's median and maximum before; after |
| --- | --- | --- | --- |
| 0.6 s | 2 s | 3; 12 of 12 | 1.02, 1.20 s; 0.68, 0.82 s |
| 1.0 s | 2 s | 0; 0 | 1.67, 1.89 s; 1.19, 1.35 s |
| 1.0 s | 4 s | 0; 0 | 1.54, 1.87 s; 1.19, 1.34 s |
| 1.0 s | 6 s | Not run; every slot | Not run; 1.04, 1.35 s |
