# Upload buffers ignored the memory limit, and had no shares

Found by a model that read the code.

- **How it showed:** One hospital or study could hold all 512 MiB of buffers, whatever the memory limit.
- **Cause:** The pool had a constant size and one queue.
- **Fix:** It has at most an eighth of the memory limit. One hospital may hold a quarter of it at an aggregator, and one study three quarters.
- **Cost:** Under a limit of 4 GiB, fewer uploads are read at once.
- **Test:** `TestOneHospitalOrStudyDoesNotFillThePool`, `TestUploadHoldsItsOwnersSharesUntilItEnds`, `TestUploadCountsTowardItsHospitalsShare` and
  `TestPoolOfASmallProcessLendsOneLargeBuffer`.
