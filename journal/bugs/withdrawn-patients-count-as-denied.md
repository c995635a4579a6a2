# Withdrawn patients counted as denied

- **Found by:** a model tester.
- **How it showed:** Training exhausted 120 of 400 patients, who then withdrew. The next study paused with "25% to 30% of the cohort has too little allowance left".
- **Cause:** An agent reports the patients whom its account finds exhausted, and an account knows no withdrawals. The coordinator added that set's size without asking the shards.
- **Fix:** If the denied patients exceed the first step of 5%, the coordinator asks each shard how many of the reported ones have withdrawn, and subtracts those.
- **Rejected:** Sending the set with each `Reserve`, which would put it in every replica's log and in the archive in every round. Telling the agents of withdrawals, which a hospital would have to poll for.
- **Cost:** One read of the shards in a round whose agents report exhausted patients, and of whose cohort over 5% is denied. Nothing otherwise.
- **Limit:** A shard that does not answer that read, or whose leader has version 4, counts its patients as before. That can pause a study, and never hides a depleted cohort.
- **Tests:** `TestWithdrawnPatientsWhomAgentsReportAreNotDenied`
