# A relay canceled a download that would have finished

Found by a model that read the code, and by a model tester.

- **How it showed:** A model that needed 12 s of a 20 s window was discarded after 10 s. The clients' own
  downloads start from zero on the same link, so the hospital missed every round.
- **Cause:** The timeout that sends clients to the aggregator ignored the download's progress.
- **Fix:** At each half of the time left, the download continues if that half delivered at least as many bytes as are missing.
- **Cost:** Such a download continues even if the clients' own route is faster.
- **Test:** `TestDownloadIsCanceledOnlyIfItCannotFinishInTime`.
