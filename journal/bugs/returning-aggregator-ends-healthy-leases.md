# An aggregator whose own network returned ended the leases of the healthy ones

- **Found by:** a model tester, who stopped a spare aggregator's proxy for 7 s in every 10 s.
- **How it showed:** The other aggregators' attempts ended with "the aggregator's process exited", and two studies released 0 or 1 rounds instead of 10.
- **Cause:** Every prompt failure of a dial counted as the peer's exit, and the decision group ended a lease on one aggregator's word.
- **Fix:** From cluster version 5, a report leaves the lease 600 ms, which its next renewal restores. The group ignores a caller whose own lease had expired.
  Only `ECONNREFUSED` is reported, which includes a proxy's 502 and 503.
- **Rejected:** Filtering at the aggregator alone. A stopped proxy, a rejecting firewall and a closed port give the same error, so only the peer can disprove a report.
  Counting the 600 ms from the last renewal would save 0.3 s, but after an election every lease is that old.
- **Cost:** A killed aggregator's studies move about 1 s later. Their attempts now have the reason "the aggregator's lease expired".
- **Tests:** `TestReportedLeaseEndsOnlyWithoutARenewal`, and the cases "loss of the own network" and "no file descriptor" of `TestPeerCountsAsStoppedOnlyWhenARefusalFollowsAConnection`.
  `TestClosedPortEndsALeaseBeforeItExpires` asserted the bug, and is now `TestClosedPortIsReportedToTheLedger` and `TestReportOfAStoppedPeerEndsItsAttemptBeforeItsLeaseExpires`.
