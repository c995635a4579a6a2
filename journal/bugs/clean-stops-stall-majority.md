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

## Four of five, with the leader second

- **Found by:** a model tester. A stopped cleanly, then the leader L, and then the three others. The four restarted, and waited for A.
- **Cause:** L's stop voided A's notice, so A's absence was due. But that needed a report from every other present voter, and L counted as one, because its own notice was usable.
- **Fix:** A voter whose process has ended need not report. The reporters must still be a majority, and store an entry first.
- **Test:** `TestFourOfFiveNodesResumeIfAWitnessStopsSecond`, with the seeded defect `stopped_voter_must_report`.

## Records on disk

The remaining waits were tried again, and are still open.

**No safe rule lets any two of three resume after all three have stopped together.** Copy the disk of 1 while all are down. Then compare:

- H1: 1 and 2 start.
- H2: 1 and 3 start, and commit x. They stop, 1 gets its copy back, and 1 and 2 start.

The two have the same disks in both histories. So at most one of the pairs that share a node may resume, or one old disk loses x. A rule can only name one pair in advance, which helps in one of three cases.

**An earlier absence only moves the wait.** If the follower's stop first recorded node 3, then 1 and 3 would wait for 2, where version 3 resumes.

**A record on disk can be safe for four of five, and for a named pair of three.** `experiments/stoprecords.pml` models it: a stop writes the record, the next start erases it before it sends anything,
and a voter voids it when it hears from an unexpected incarnation of a peer.

| Voters | Who may resume | A barrier's whole quorum must receive the request | All pairs compare their incarnations | Spin |
| --- | --- | --- | --- | --- |
| 3 | Any two | Yes | Yes | Loses a command |
| 3 | A named pair | No | Yes | Loses a command |
| 3 | A named pair | Yes | Yes | No violation in 1,277 states |
| 5 | Any four | No | Yes | Loses a command |
| 5 | Any four | Yes | No | Loses a command |
| 5 | Any four | Yes | Yes | No violation in 1.5 million states |

It was not built. It needs a new record on disk with a sync at each start, a new message between all pairs, and a stricter barrier, which is the path of every ordinary restart.
The model omits terms, absences, witnesses and the order of messages, and the first two rules that seemed safe already failed in it. The wait that it would end follows a planned stop, when an operator
is present, loses nothing, and ends with the command that `status` names.

`TestTwoOfThreeNodesResumeAfterCleanStopsInAnyOrder` and `TestMajorityResumesAfterACleanStopOfAllNodes` are the expected failures.
