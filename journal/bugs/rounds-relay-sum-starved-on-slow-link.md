# On a slow link, a relay's clients missed most rounds

Found by a model tester.

- **How it showed:** Eight clients and their relay shared a link on which a vector took 1.5 or 2.5 s. Seven or all of them missed most rounds.
- **Cause:** Each client uploaded directly at half of the margin, which starved the sum in transit. And past the margin, the first vector went
  alone, although the link had time for only one sum.
- **Fix:** The fallback leaves the relay four times the duration of its last accepted sum, or else of its model's download. A sum that no other
  could follow spends half of its slack on further vectors, and more while they keep arriving.
  A second tester showed that failed sums must not count: clients with a faster
  route than the relay's never fell back.
- **Cost:** If a slow relay becomes too slow, its clients can miss two attempts before they fall back early. If uploads are much slower than
  downloads, the first attempt's sums can be starved.
- **Later:** A vector with under twice a sum's duration left could find a sum in transit. [The last sum now waits longer](relay-last-sum-omits-late-client.md).
- **Test:** `TestSumsOnASlowLinkArriveBeforeTheFallback`, `TestTimeAfterTheDeadlineIsNotForwardingTime` and `TestClientsFallBackEarlyOnceSumsFail`.
