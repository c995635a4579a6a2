# A standing approval's share ignored a later policy

- **Found by:** a model tester.
- **How it showed:** A study was admitted with half of the approved share. After the creation of a policy with a twentieth of the allowance, it could take ten times that share from the policy's patients.
- **Cause:** An admission had one number, the highest share under the policies of that moment, and nothing computed it again.
- **Fix:** An admission has a share for each policy. `RecountStudy` adds the missing ones, or removes the study's record, which makes it undecided. The daemon calls it between a session's
  lookup of its tokens and the first join, since a patient's policy is older than their enrollment. The poll of the projects calls it when the list of policies changes.
- **Rejected:** Raising the one number. A full approval then has room for no increase, so a policy that is 1% stricter would stop every study, where the sums by policy stop one. A check in each round would
  cost a call to the catalog. Counting only the remaining rounds would take the operator's word, and hospitals would stop different studies.
- **Cost:** Two reads when a program starts, and one in each poll. Nothing in a round. The file of standing approvals, which no release has, changes.
- **Limit:** A merge with a token of a new policy, or a token that a session could not look up at its start, is covered only by the poll, within 3 s of the policy's creation.
- **Tests:** `TestStandingApprovalCountsALaterPolicy`, and `test_later_policy_stops_a_study_that_exceeds_its_standing_approval` on real processes.
