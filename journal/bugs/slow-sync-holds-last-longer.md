# With syncs above 5 s, holds lasted longer than in version 2

Found by a model tester, who tested the fixes of version 3.

**How it showed.** With every sync delayed by 6 s, a crashed aggregator's holds lasted 65 to over 100 s, against 53 to 59 s at 7ade453. With 8 s they had not ended after 170 s.

**Cause.** By the code there were two, which were not measured apart. A node had begun to confirm a group's version, by a commit, before its first settlement, within the same 5 s timeout. And [starting a timeout at the clock's next step](history-early-expiry.md) added a step, which waited for the previous one's commit.

**Fix.** Maintenance commands wait for no version, a settlement has 30 s, and the leader proposes a step of the clock at least every 1.25 s. The holds then lasted 48 s with syncs of 6 s (one run), and 71 and 79 s with 8 s, against 63 and 80 s at 7ade453. [A later fix](stress-slow-sync-outlives-bound.md) met the 60 s bound with syncs of 8 s.

**Test.** `TestSlowCommitsDoNotDelayTheClocksSteps` and `TestSettlementWaitsForNoVersion`.
