# A leader with slow connections never handed over

Found by a model tester, who limited each of a leader's peer connections to 30 kB/s. One model of 4 MB stopped the group, and a crashed aggregator's
holds remained after 75 s.

**Cause.** A replica's latency included only the round trip of small messages. A transfer of leadership also waits until the successor has every entry.

**Fix.** A leader that has committed none of its entries for 20 s has a successor campaign without them, if a quorum reports under a third of that latency. It
reports that duration as its own latency for five minutes, so it does not take the group back as the preferred leader. If all links are slow, later
leaders therefore wait three times as long, and so on. The holds ended after 18.9 s.

**Cost.** An entry that takes over 20 s to reach a quorum can be abandoned, and its call must be retried. While the fault lasts, the preferred leader can stop its
group for 20 s every five minutes. With all links at 30 kB/s, a study of 1 MB took 65 s and a repeated command, in place of 35 s.

**What remains.** Entries that take less than 20 s slow the group without a handover: at 60 kB/s, 1 of 10 rounds ran. Followers send each other no entries, so a leader
observes the same whether its own links are slow or all are. In the second case a lower limit would abandon ordinary models, at the cost above. Telling them apart
needs a measurement of throughput between followers, which was not tried.

**Test.** `TestLeaderThatCommitsNothingStartsAnElection`. `TestLeaderWithALowThroughputHandsOver` is the expected failure.
