# On a slow link, a relay's clients missed most rounds

Found by a model tester.

- **How it showed:** Eight clients and their relay shared a link on which a vector took 1.5 or 2.5 s. Seven or all of them missed most rounds.
- **Cause:** Each client uploaded directly at half of the margin, which starved the sum in transit. And past the margin, the first vector went
  alone, although the link had time for only one sum.
- **Fix:** The fallback leaves the relay four times its recent forwarding time. Until a study's first sum, that is the time of its model's
  download. A sum that no other could follow waits for further vectors.
- **Cost:** After a slow transfer, clients bypass a relay only when it fails or is silent. If uploads are much slower than downloads, a
  study's first sum can still be late, uncharged.
- **Test:** `TestSumsOnASlowLinkArriveBeforeTheFallback` and `TestTimeAfterTheDeadlineIsNotForwardingTime`.
