# A node that could write no location kept leading

- **Found by:** a model tester.
- **How it showed:** The leading node lost its mounts, which worked on the other two. It led every group for 90 s, and every enrollment failed.
- **Cause:** Only the node's own gate knew of its outage.
- **Fix:** The node tells its peers that it is impaired, and the choice of leaders ranks it last. If all are impaired, the order is the usual one, so nothing moves.
  A node without entries used to check a location only by a listing, which a full or read-only one passes. Each leader would have failed, handed over and looked healthy again.
  So a failed location now recovers only through a write, of the refused segment's size during an outage, and all nodes write such probes while a peer is impaired.
- **Rejected:** Probes at all times, which cost each idle node two requests a second and fill a bucket with versioning.
- **Cost:** A new frame between nodes. If a location refuses only large objects, or lets only writes hang, each node may lead once before the leaders rest.
  A node that restarts with a hung mount can lead for a few seconds.
- **Test:** `TestLeadersLeaveANodeThatCannotWriteTheArchive`, `TestEveryNodeFindsAFullLocationWithoutLeading`, `TestImpairedVoterRanksAfterAllOthers`.
