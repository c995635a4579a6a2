# After two failed sums, a hospital on a slow link missed every later round

Found by a model tester.

- **How it showed:** Six agents and their relay shared a link that had half of its rate for two rounds. They were in none of the next six.
- **Cause:** Failed sums made the clients upload directly at half of the time left, until a sum was accepted. On a shared link those uploads
  starved each other and every sum. A slow uplink with a fast downlink, or an estimate far above the time left, had the same effect.
- **Fix:** The relay reads from the next announcement's survivors whether the fallback worked. Unless half of its senders survived, the next
  sum gets the link again. A sum with under half of its estimated time refutes no estimate.
- **Cost:** Clients whose own route is faster than the relay's can miss one more attempt after an abort or a change of aggregator.
- **Test:** `TestSumGetsTheLinkAgainAfterAFailedFallback`.
