# A large model's round was charged and never released

Found by a model tester.

- **How it showed:** With Adam and over 5.6M parameters, the aggregator retried the release without end.
- **Cause:** The weights and the optimizer state, 12 bytes a parameter, travel in one message, and every message had a limit of 64 MiB.
- **Fix:** `ReleaseModel` has its own limit of 112 MiB, and an aggregator reads a version and its optimizer state in ranges. An upgraded aggregator
  releases the stuck rounds.
- **Cost:** A takeover makes one call for each 4 MiB.
- **Test:** `TestLargeModelIsReleasedAfterATakeover`, for each optimizer; `-parameters` sets the size.
