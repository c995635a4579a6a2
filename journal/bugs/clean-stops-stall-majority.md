# After only clean stops, two of three nodes waited for the third

- **Found by:** a model tester.
- **How it showed:** Node 3 stopped cleanly. 15 s later nodes 1 and 2 stopped cleanly and started again, and committed nothing until node 3 returned. After a SIGKILL of node 3 they resumed.
- **Cause:** A leader waited 30 s before it recorded a voter that had left a stop notice, so that the notice stayed usable. It did so even for a notice that was already void, as every one is after
  a handover to a voter that is no witness. The witnesses keep notices only in memory.
- **Fix:** A void notice delays no record. A node that stops cleanly hands over, and then waits up to 2 s while an absence is due and can be committed.
- **Still waits:** All nodes stop together and one stays down, or the follower stops before the leader within those 30 s. When the follower stops, the leader cannot know whether the first node or the follower
  will return, and a record of the first would make that one wait. Notices on disk would end both waits, but an old disk would then bring back a void notice.
- **Cost:** Such a stop takes about 0.7 s longer.
- **Tests:** `TestReplicationEndsAStallAfterOnlyCleanStops` with the seeded defect `void_notice_delays_absence`, and `TestStopAwaitsTheAbsenceOfAVoterWhoseNoticeAHandoverHasVoided`.
  The model already allows an absence at any time.
