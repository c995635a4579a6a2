# `backup create` slows as the sealed history grows

- **Found by:** [the benchmark of history](../sealed-history.md#at-full-size-with-the-faster-verifier).
- **How it showed:** 1.6 s at 2.5M transactions, and 4.2 s at 25M, with a directory as the repository.
- **Cause:** Since [a fix of lost records](backup-keeps-damaged-history.md), each backup reads its repository's whole history. It read one object at a time, so a bucket adds its latency for every 8,192 records.
- **Partial fix:** A backup, a verification and a restore read eight segments at a time. The test's 54 reads take the time of 12. The benchmark was not run again.
- **Rejected:** Skipping the trees that an earlier backup has read, or reading a bounded part in turn. Both make the time flat, and both let a backup succeed over a damaged segment, which is the earlier and worse bug.
  Sizes or checksums from a listing: their number grows too, and a directory has no checksum.
- **Limit:** The time still grows with the history. No fix exists while a successful backup means that all of its history was intact.
- **Cost:** Eight segments for each decision group and location are in memory.
- **Test:** `TestReadAheadOverlapsTheSameReads`.
