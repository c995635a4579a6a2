# A location that hung and was mounted again stayed failed until a restart

- **Found by:** A model tester.
- **How it showed:** After `umount --lazy` and a new mount, the location was still failed 75 s later.
- **Cause:** Four blocked writes filled its slots, and a context cannot cancel a call of a file system.
- **Fix:** A call is abandoned at its timeout, and the next attempt starts with a check that holds no segment. Each abandoned call adds a second to the pause before the next.
- **Rejected:** Abandoning calls at a fixed rate, which reaches the runtime's limit of threads in about a day.
- **Cost:** A location that has hung for a day holds about 400 threads, and is used up to 7 minutes after its return. At 1,000 the node needs a restart.
- **Tests:** `TestLocationIsProbedBesideCallsThatNeverReturn`
