# A release without signers was retried for good

Found by a model tester.

- **How it showed:** Every 2 s, also after `study stop`, an aggregator read the whole sum again, and every 10 s the study moved.
- **Cause:** The only way to learn of a signer's return was another release.
- **Fix:** The runner frees the sum and the model, and asks only the missing signers for their shares. It retries once one answers. A
  study that returns with the same charged round waits twice as long before it moves again. The small probes cannot end, because a charged round must be released.
- **Cost:** A stopped study's round is released up to 10 s after its signers return.
- **Test:** `TestStoppingAStudyEndsTheRetriesOfItsRelease` and `TestRoundThatNoAggregatorUnmasksMovesLessOften`.
