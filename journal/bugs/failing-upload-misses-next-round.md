# A client whose upload kept failing missed the next round too

- **Found by:** a model developer, with a relay on a slow link in a study without a period.
- **How it showed:** The relay's sum arrived just after its clients had begun their direct uploads. The round was charged with them, and the next one with none of the six, or with two.
- **Cause:** An upload is tried until its deadline, and for at least 5 s. Training and the waits end with the attempt, but the upload did not, so the client was busy throughout the next join window of 3 s.
- **Fix:** An upload ends once a later attempt has been announced for a quarter of `join_timeout`, or 1 s if that is less.
- **Rejected:** Ending it at the announcement. A reply that is still in transit would then be logged as an unknown outcome.
- **Test:** `TestFailingUploadEndsWithItsAttempt`.
