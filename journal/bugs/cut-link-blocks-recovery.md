# Across a cut link, restarted nodes never recovered

- **Found by:** a model tester.
- **How it showed:** Five nodes ran on the sites a, a, b, b and c, and the link between a and b was cut. The nodes of b restarted, and stayed in recovery. After a restart in a, no group had a leader, although all five ran.
- **Cause:** A recovery needs a reply from the leader or from every present voter, and asked only directly. The far site was never absent, because c reached it. An absent voter was likewise readmitted only by a direct answer.
- **Fix:** If a peer's round trip is 1 s or more, the requests of a recovery and the probes of an absent voter also go through each other peer. Each answer takes the route of the last request, and so does the copy of the log.
  No condition of a recovery changes: to the two ends, a relay is a link that delays and repeats messages. The Spin model already lets any set of voters reply.
- **Rejected:** A handover to the voter that reaches everyone. It needs a leader, so it does not help once three nodes have restarted together, and it would compete with the ranking.
  Copying the log from the relay's own replica fails when only the far node has the last entries.
- **Cost:** A new kind of message, from cluster version 5. While a voter is down, each recovery sends up to three more small messages for it five times a second, and so does each leader that has recorded it as absent.
  A follower across the cut link still falls behind.
- **Tests:** `TestRestartedNodesRecoverAcrossACutLink`, `TestAbsentNodesAreReadmittedAcrossACutLink`, and `TestReplicationResumesAfterRestartsAcrossACutLink`, which restarts any number of three or five voters with old and empty disks.
  The seeded defects are `transfer_is_not_relayed` and `relay_precedes_version_5`.
