# A leader with slow connections never handed over

Found by a model tester, who limited each of a leader's peer connections to 30 kB/s. One model of 4 MB stopped the group, and a crashed aggregator's
holds remained after 75 s.

**Cause.** A replica's latency included only the round trip of small messages. A transfer of leadership also waits until the successor has every entry.

**Fix.** A leader that has committed none of its entries for 20 s has a successor campaign without them, if a quorum reports under a third of that latency. It
reports that duration as its own latency for five minutes, so it does not take the group back as the preferred leader. If all links are slow, later
leaders therefore wait three times as long, and so on. The holds ended after 18.9 s.

**Cost.** An entry that takes over 20 s to reach a quorum can be abandoned, and its call must be retried. While the fault lasts, the preferred leader can stop its
group for 20 s every five minutes. Entries that take less than 20 s slow the group without a handover.

**Test.** `TestLeaderThatCommitsNothingStartsAnElection`.
