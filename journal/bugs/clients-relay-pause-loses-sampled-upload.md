# A relay's pause lost a late upload

Found by a model tester.

- **How it showed:** With a secret sample and a period of 6 s, a pause of the relay at 74% of the upload window made its client drop out.
- **Cause:** The upload waited 1.5 s for the relay, which was longer than the time left.
- **Fix:** A relay gets half of the time left, and the client then uploads directly.
- **Cost:** A relay that is merely that slow is bypassed too.
- **Test:** `TestRelayDeadlinesOnCluster/relay_does_not_take_an_upload`.
