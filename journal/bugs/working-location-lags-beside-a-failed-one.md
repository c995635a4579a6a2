# A working location showed a lag for as long as another one was down

- **Found by:** [the runs on three sites](../full-size-runs.md#three-sites-after).
- **How it showed:** After the leading site's loss, both other locations were `up` with the failed one's lag, to the tenth of a second, and up to 138 s. In one sample both were even `failed`.
  They caught up one after the other, once the returned location had been filled.
- **Cause:** The locations lacked nothing. Since [an earlier fix](status-hides-incomplete-location.md), a new leader records a miss for each, and a miss ended only while every location worked.
  So the leader also compared all objects every few seconds. The backfills ran in turn, and a failed source's error was shown as the target's.
- **Fix:** The writer remembers in which sets of locations its segments have counted. A backfill ends a lag unless one of them since the miss is only in failed locations.
  The backfills run side by side, and repeat while a long one lasts. A failed source's error is not the target's. A node's backfills share 32 MiB/s; the one on three sites had taken up to 160 MB/s of the leader's link.
- **What failed:** The first version trusted only the node's own segments. A model tester restarted the nodes while the only complete location was absent: the other showed no lag, and stayed incomplete for a minute after the return.
  A returning location now makes the leader compare all of them. A comparison omits a failed one only if the node has seen it work, and has seen no failure of some readable one in the ten minutes before, or since.
- **Rejected:** Ending every lag after a comparison with the working locations, which would hide a real hole if one of two locations returns just after the other has failed.
  An independent loop for each location: a location that is not yet pruned would refill the pruned ones with obsolete objects.
- **Cost:** A location of 9 GB takes 4.5 minutes to fill, and nothing is pruned meanwhile. A leader that has started while a location is down still shows a lag for the others.
  The rate is fixed, so it does not protect a link that has less to spare.
- **Measured:** A bucket was refilled with 157 MB over a loopback limited to 1 Gbit/s, beside one caller's enrollments, whose median was 16 to 19 ms before that. In three alternating pairs of runs,
  the filling took 1.0 to 1.3 s without the limit, with medians of 189 to 235 ms. With it, it took 4.4 to 4.5 s, with medians of 18 to 21 ms, and maxima of 100 to 136 ms. The run on three sites was not repeated.
- **Test:** `TestRestartedLedgerShowsALagUntilItHasReadAnAbsentLocation`, `TestComparisonNeedsALocationThatOutlivedTheFailedOne`, `TestWorkingLocationsCatchUpWhileAnotherIsDownOrBeingFilled`, `TestBackfillNeedsAFailedLocationOnlyForItsOwnSegments`, `TestConcurrentBackfillsShareOneRateAndSaveNoIdleTime`.
