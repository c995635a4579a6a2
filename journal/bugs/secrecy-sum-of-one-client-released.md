# A released sum was one client's update

Found by a model tester.

- **How it showed:** When four hospitals named the same patients, the step had a cosine of 0.9999 with one update. If that client dropped out, a round
  of no patient was committed.
- **Cause:** One order of the clients decided all shared patients, and clients without patients counted toward the three hospitals.
- **Fix:** Each shared patient goes to a random client. Three hospitals must have an assigned patient, at the reservation and among the survivors. An
  evaluation round that cannot meet this is skipped without a charge.
- **Cost:** Collecting and assigning 3M patients takes about 47 ms. A study with patients at fewer than three hospitals no longer runs.
- **Test:** `TestCommonPatientsAreSpreadOverTheClients`, `TestClientsWithoutPatientsDoNotCountAsHospitals` and
  `TestEvaluationRoundOfTooFewHospitalsIsSkipped`.
