# `status --wait` passed a lagging replica under a leader of version 4

- **Found by:** a model tester.
- **How it showed:** During a rolling upgrade, a replica on a slow link fell ever further behind, and the wait succeeded. Stopping the next node then stalled its group.
- **Cause:** The wait relied on the delays that a leader reports, and one of version 4 reports none.
- **Fix:** Every version reports its applied index. The wait compares its own polls: each replica must have applied what its leader had up to 3 s earlier, or at the previous poll if polls are slower.
- **Rejected:** A limit on the difference of the indexes in one status. An entry has from a few bytes to megabytes, so no count of them is a time.
- **Cost:** Under load the wait takes one more poll, about 0.25 s. It now also waits for a replica that has stored its entries and is over 3 s behind in applying them.
- **Test:** `TestLaggingReplicaFailsTheWaitUnderAnEarlierLeader`.
