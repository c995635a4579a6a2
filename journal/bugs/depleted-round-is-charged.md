# A round that denied most of its cohort was charged

- **Found by:** two model testers, one with a study's own unsettled round, and one with a direct reservation during a statistics round.
- **How it showed:** Round 2 admitted 160 of 400 patients, was charged and released, and the report said "0% to 5%" denied. A count left out 900 of 3,000 patients with the same words. A study from the Go library or the API had no limit at all.
- **Cause:** A shard counted a denied patient only if no release of holds would help. A charge that has not settled is a hold too. Only the command line set the default limit.
- **Fix:** From cluster version 5 a shard also returns the other denied patients, and the fraction has both. Above the limit the attempt aborts uncharged. The study pauses only if the exhausted patients alone exceed the limit. Otherwise the retry finds the holds released or charged. The ledger gives every new study the default.
- **Rejected:** Naming the decision group's unsettled commits in the reservation. That misses other groups' commits, and a hold that is released afterwards biases the round just as much.
- **Cost:** Rounds of studies that compete for nearly exhausted patients now wait for each other. The load generator sets the limit to 1, which is the load that it had.
- **The first fix was incomplete,** as a third model tester showed. If the hold is another study's at the same agents, their accounts have it too, and they do not name those patients. A join now says how many of its postponed patients are held. That fix had also removed the command line's default, which a node of version 4 still needs.
- **Limits:** Patients who await a policy lookup count as neither, because they include those of an unreachable shard. They [can make the fraction a lower bound](postponed-patients-dilute-denied-fraction.md). A held patient of several hospitals counts once for each. An agent of version 4 reports none as held.
- **Tests:** `TestHeldCohortAbortsTheAttemptWithoutAPause`
