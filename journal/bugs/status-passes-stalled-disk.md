# `status` passed a stalled disk, and said "ready" while nothing could commit

- **Found by:** a model tester.
- **How it showed:** One follower of three had completed no sync for 30 s, and `status --wait` succeeded. After the next step of the rolling restart nothing was committed for 40 s, and `status` still said "ready".
- **Cause:** Both took a read as proof of a working group. A stalled follower still answers heartbeats and confirms reads.
- **Fix:** A replica's write delay is the longer of its node's current sync and its leader's wait for its acknowledgement. The first covers an idle group, and the second a slow link, a backlog and a silent voter.
  `--wait` allows 3 s. A group whose majority has 8 s cannot commit, which also fails `agent check` and shows on the dashboard.
- **Rejected:** Committing an entry in every group for each status. Dashboards poll, and idle groups would grow their logs and archives.
- **Cost:** A few bytes for each replica in a status. A node of version 4 reports no delay, so a group that it leads is judged only by the upgraded nodes' syncs and by [applied indexes](wait-passes-lag-under-version-4.md), in `--wait`.
- **Tests:** `TestLeaderTimesStalledAndSilentVoters`, `TestCommitDelayIsThatOfTheFastestMajorityOfVoters`, `TestStalledReplicaFailsTheWaitAndAStalledQuorumFailsTheStatus`.
