# A retry ran without the hospitals that were still in the ended attempt

- **Found by:** a model tester, with hospitals that declared training times of 1 s and 9 s.
- **How it showed:** After an aggregator's crash, or a pause and a resume, the retry charged 300 of 4,300 patients. A final evaluation then stood for three small hospitals, without a warning.
- **Cause:** A client trained, and slept until its send time, without following the study. The next holder opened the retry for the first clients that waited, and closed it after `join_timeout`.
- **Fix:** An announcement has a lifetime, which ends when the lease moves or a later attempt is announced. Training and both waits end with it, and the feed polls meanwhile. The service causes both events, so the time reveals no record. The daemon then joins without waiting for the program's next request, whose time could.
- **Rejected:** Refusing a retry that lacks clients of the last round. When a site fails together with the aggregator, every retry would wait a whole `upload_timeout` for hospitals that are down.
- **Two regressions,** found by another model tester. A Python program waited for a slow patient until the old deadline, so that patient decided whether its hospital finished the retry in time. The scheduler now asks the agent every 50 ms whether the attempt has ended (`test_ended_attempt_stops_a_slow_call`). And the feed began to poll only after 1 s, which exceeds a short `join_timeout`. It now waits at most a quarter of that.
- **Limits:** An agent of version 4 still sleeps through the retry.
- **Tests:** `TestClientLeavesAnEndedAttemptAtEveryStage`. On real processes, the retry had all five hospitals after a kill, a kill in the final evaluation, and a pause with a resume.
  Later, each of a kill, a clean stop and a pause of the process struck at nine points from the join to the release, once. Every round of those runs had all five hospitals.
