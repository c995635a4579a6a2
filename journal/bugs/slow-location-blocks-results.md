# One slow location of two blocked pins and results

- **Found by:** a model tester.
- **How it showed:** With a bucket that answered in 2 s beside a healthy directory, `model list`, `study results` and `model pin` failed while rounds ran.
- **Cause:** Writing a pinned version took about ten requests in sequence, and each waited for every working location.
- **Fix:** It uses the locations that the segment writer waits for, and the others only if those fail. A skipped location shows a lag, and gets the version by backfill.
- **Cost:** Until that backfill, up to about a minute, the version has one copy, as a segment may.
- **Test:** `TestPinDoesNotWaitForASlowLocation`.
