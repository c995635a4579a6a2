# A relay without a route was never bypassed

Found by a model tester.

- **How it showed:** With the relay's outbound packets dropped, its clients missed every second round.
- **Cause:** Each poll waited for the relay's own timeout of 2.25 s before it went direct.
- **Fix:** After an unanswered call to an aggregator or the ledger, the relay fails such calls at once until a probe is answered. That also
  serves older agents.
- **Cost:** After a fault ends, the polls that precede the probe's answer go direct, for one attempt.
- **Test:** `TestRelayWithoutARouteFailsPollsAtOnce`.
