# `status` said "ready" after a read had found a segment lost

- **Found by:** a model tester, who damaged one segment in both locations of a running cluster.
- **How it showed:** `audit verify` failed, but `status` exited with 0 and said that the copy was being repaired. `PomonaHistoryLost` did not fire.
- **Cause:** Only the result of the leader's latest scrub counted as a loss, and a scrub pauses for ten times its duration. For the same reason a reported loss outlasted the object's return, and a change of leader cleared it.
- **Fix:** Each node lists the lost objects that its queries and scrubs have found, reports them whether or not it leads, and rereads them every 5 s until a copy is intact.
- **Tests:** `TestStatusReportsALossThatAReadFindsUntilACopyReturns` and `TestLossThatAnyNodeReportsIsOneProblemAndHidesNoCount`.
