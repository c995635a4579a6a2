# A node that could write no location kept leading

- **Found by:** a model tester.
- **How it showed:** The leading node lost its mounts, which worked on the other two. It led every group for 90 s, and every enrollment failed.
- **Cause:** Only the node's own gate knew of its outage.
- **Fix:** The node tells its peers that it is impaired, and ranks last. While it leads, it also tells them the size of its refused segment. It hands over only to a peer that has since stored a probe of that size.
  A failed location recovers only through a write, because a full or read-only one passes a listing.
- **What failed:** The first version handed over to any peer that had not reported an impairment within 3 s. A model tester showed that silence is no evidence: with a nearly full disk, with hanging writes and during an upgrade,
  the leaders moved 8 to 24 times although no node could write, and 29 to 36 of about 40 small transactions failed. It also refused a peer at a round trip of 100 ms, although that was the only writer.
  The second let a probe take two minutes. With 7 s for every node's writes, the leaders circled, and 22 of 60 small transactions failed. A probe now has half of the time after which a write stalls, and they stay.
  That timeout then left one blocked thread every 4 s in a frozen file system, so a location got one such probe at a time. But after a lazy unmount that probe never returns, and the node could never again be a substitute.
  Probes now pause like writes, a second longer for each that hangs, which is 10 threads in the first minute, as before, but under 100 in an hour and at most 1,000.
- **Open:** A node whose requests take 3 to 7 s keeps its groups or gets them back, because each answer ends its stall. And a substitute hands the groups on to a node whose probe has failed, which then hands them back: 22 s without enrollments instead of 10.
  Both need a node to stay impaired until it has written in time. `TestNodeWhoseEveryWriteStallsStaysImpaired` and `TestNodeWhoseProbeHasFailedIsImpaired` are expected to fail. They show the two causes in one node's state, without a cluster.
- **Rejected:** Probes at all times, which cost each idle node two requests a second and fill a bucket with versioning.
- **Cost:** Two new frames between nodes, so leaders move only from cluster version 5 on. A node that restarts with a hung or full location can lead for a few seconds.
- **Test:** `TestLeadersLeaveANodeThatCannotWriteTheArchive`, `TestHungProbesHoldFewThreadsAndPreventNoneAfterARemount`, `TestWriteThatPassesAsAProbeDoesNotStall`, `TestPeersProbeWithTheSizeOfTheRefusedSegment`, `TestLeadershipMovesOnlyFromAnImpairedNodeToASubstitute`.
