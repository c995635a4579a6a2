# On a slow link, a relay's last sum left before a client that was on time

- **Found by:** a model tester. It was a known issue, with a test that was expected to fail.
- **How it showed:** With sums of 2.5 s, a vector that had 4 s left found a sum in transit, and then had no time for its own.
- **Cause:** The last sum kept half of its slack against a slower link, which is up to three quarters of its duration. The relay could not tell a late client from a dropout.
- **Fix:** Clients now [declare when they send](../round-time.md). The sum keeps that much only if every missing client is overdue, and otherwise at most two fifths of its duration.
- **Rejected:** Waiting until exactly one duration is left, where any slowdown drops all of the hospital's clients instead of one. Restarting a sum has the same risk, and a concurrent one halves the rate of both.
- **Cost:** Beside a client that is missing and not overdue, the sum is lost if the link slows by over 40%. Before, that took up to 75%.
- **What remains:** A vector with 1 to 1.4 durations left still misses a sum that has others. Any rule that admits it tolerates less slowdown than that.
- **Test:** `TestLateVectorJoinsTheLastSumOnASlowLink`.
