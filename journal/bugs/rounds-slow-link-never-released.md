# A slow link carried a commit but not its release

Found by a model tester.

- **How it showed:** At 3 Mbit/s, each try of a 12 MB release was abandoned after 30 s and started again.
- **Cause:** A release has up to three times the bytes of its commit, and had the same timeout. A write to a full socket buffer could also outlast the timeout for a silent peer. A staged value expired 30 s after its first
  chunk.
- **Fix:** The aggregator allows 10 minutes for a release, and each chunk restarts its value's timeout. On Linux, a connection for large calls buffers at most
  128 KiB unsent, so its writes progress with the link.
- **Cost:** None.
- **Test:** `TestReleaseOutlastsTheDefaultCallTimeout` and `TestValueThatIsStillArrivingDoesNotExpire`.
