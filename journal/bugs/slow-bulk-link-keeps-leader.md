# A leader with slow connections never handed over

Found by a model tester, who limited each of a leader's peer connections to 30 kB/s. One model of 4 MB stopped the group, and a crashed aggregator's
holds remained after 75 s.

**Cause.** A replica's latency included only the round trip of small messages. A transfer of leadership also waits until the successor has every entry.

**Failed attempt.** A leader that had committed none of its entries for 20 s had a successor campaign without them. It then reported that duration as its latency
for five minutes, so that it did not take the group back. The holds ended after 18.9 s, but model testers found these faults:

- For those five minutes no quorum was faster than the next leader, which kept its group with syncs of 5 s.
- With all links at 30 kB/s, a study of 1 MB took 65 s and a repeated command, in place of 35 s. Every large entry that followed the five minutes would be abandoned again.
- Commits of less than 20 s caused no handover: at 60 kB/s, 1 of 10 rounds ran.

The second takes only a large model on slow links, so the change was undone. Followers send each other no entries, so a leader observes the same whether its own
links are slow or all are. Telling them apart needs a measurement of throughput between followers, which was not tried.

**Fix.** Version 4 tries another leader, but [only once](../leader-latency.md#one-measure).

**Test.** `TestLeaderWithALowThroughputHandsOver` and `TestSuccessorOfASlowLeaderAbandonsNoCommand`.
