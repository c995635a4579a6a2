# The benchmark's checker accepted weights without the dither

Found by a model that reviewed changes to tests.

- **How it showed:** No benchmark would have failed if an aggregator had stopped [dithering](secrecy-weights-reveal-roster-size.md).
- **Cause:** To judge upgrades from version 2, the checker accepted either form of the weights in every run.
- **Fix:** A history records from when no aggregator of an earlier release ran. Each round that a survivor joined from then on needs the dither.
- **Test:** `TestOnlyAnOldAggregatorMayOmitTheDither`.
