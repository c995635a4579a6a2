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
- **Still open:** A vector with under twice a sum's duration left can find a sum in transit, and then has no time for its own. The relay cannot
  tell a late client from a dropout. To include every vector that could arrive, it would have to hold the sum until exactly one duration is left,
  and any slowdown would then drop all of the hospital's clients instead of one. Restarting a sum has the same risk, and a concurrent one halves
  the rate of both. The late client's patients are not charged. `TestLateVectorJoinsTheLastSumOnASlowLink` is expected to fail.
- **Test:** `TestSumsOnASlowLinkArriveBeforeTheFallback`, `TestTimeAfterTheDeadlineIsNotForwardingTime` and `TestClientsFallBackEarlyOnceSumsFail`.
