# A rolling upgrade left a charged round unreleased

Found by a model tester.

- **How it showed:** An aggregator of version 2 lost the ledger before a release, and one of version 3 released the round. The first then served its
  own weights, and crashed after the next commit. No aggregator released or failed that round.
- **Cause:** With the dither, the two versions compute different bits. The ledger answered any second release with success, after which version 2
  keeps its result. The next holder retried the mismatch of hashes for good.
- **Fix:** The ledger answers `CONFLICT` to a different second release, so an aggregator of either version reads the released weights. That replaces
  the aggregator's own comparison. Dithering starts only once every ledger node has this check. A round that was committed from other weights
  before the upgrade fails with that reason, and its study pauses.
- **Cost:** Such a round stays charged. Its sum is not applied, because its gradients or metrics are those of another model.
- **Test:** `TestLedgerRefusesADifferentSecondRelease` and `TestRoundThatTrainedFromUnreleasedWeightsFails`.
