# A returning replica needed a second snapshot after a change of leader

- **Found by:** a model tester, in one full-size run whose ledger machines had up to 80% steal time.
- **How it showed:** The eight returning replicas of the decision groups recovered, six of them with a snapshot from node 2. All eight then installed a snapshot from another node.
- **Cause:** Only a transfer's source keeps the entries that are logged during it, and the next transfer always asked the leader. The leaders had moved meanwhile. A catch-up can cause that itself, by raising the source's load.
- **Fix:** For 10 s after a transfer, the next one asks the same source. It is aborted, and asks the leader, if that source would send a snapshot. A source is kept only while each transfer
  is a quarter shorter than the last, because only a leader keeps the final entries in memory.
- **Rejected:** Keeping the entries at every voter while some node catches up. That takes the 2 GiB that a node's real transfers and its archive share.
- **Cost:** If the former leader was replaced for being slow, its log can take as long as a snapshot from the new one. The run was not repeated.
- **Tests:** `TestFormerLeaderServesTheEntriesAfterItsSnapshot` and `TestCatchUpContinuesFromItsSourceAfterAChangeOfLeader`, with the seeded defect `catch_up_leaves_its_source`.

Two other suspicions from that run were not faults.

- **The leaders returned to node 2 at 36 to 58% steal time.** In the seven seconds before, it had 0 to 17%, and the other four had 15 to 58%.
- **All first snapshots came from the slow leader.** It had 1% steal time when they began. A follower would be a worse source, because it keeps no missing voter's entries and so sends a snapshot where the leader sends a log.
