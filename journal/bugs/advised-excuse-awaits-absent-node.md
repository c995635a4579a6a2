# The advised excuse made the groups wait for a node that was absent

- **Found by:** a model tester.
- **How it showed:** Node 5 of five was down and absent. The others lost power, and node 4 did not return. After the advised excuse of node 4, nodes 1 to 3 awaited node 5, and `status` advised to excuse that too.
- **Cause:** Any excuse of a present voter suspended the absences, also when the other present voters were a majority.
- **Fix:** An excuse suspends them only if the present voters are then no majority of the membership, of that with its `RemovedVoter`, or of the applied one, which Raft still uses.
  An earlier rule tested only the first, and [stalled](../absent-voters.md#absent-voters).
- **Rejected:** Changing only the recovery, which needs no new version. By reading: a leader can add the absent voter's acknowledgement to an old one of the excused voter, and one old disk then hides that commit.
- **Cost:** A node of version 4 still counts the absent voter, so a recovery omits it only from cluster version 5. An absent voter no longer stands in for a second failure until that one is excused too.
- **Tests:** `TestReplicationEndsAStallBesideAnAbsenceWithOneExcuse` failed at seed 6 before the fix. `TestExcuseSuspendsAnAbsenceOnlyIfSomeMembershipNeedsTheVoter`, and `SCENARIO_EXCUSE` of `spec/recovery.pml`.
  The seeded defects are `DEFECT_EXCUSE_ALWAYS_SUSPENDS`, `absent_voter_awaited_after_any_excuse`, `absent_voter_barred_during_removal` and `absent_voter_omitted_beside_version_4`.
