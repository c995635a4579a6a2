# A hospital's outage skipped an evaluation

Found by a model tester.

- **How it showed:** With one agent paused for 15 s, a study completed without its only evaluation.
- **Cause:** Any three refused attempts skipped the round, although a client was absent or a denial was temporary.
- **Fix:** A round is skipped only if fewer than three hospitals have a patient for 2 minutes, with each absent client counted as one that does.
- **Cost:** Each skip takes 2 minutes, or about a day if clients have left.
- **Test:** `TestAbsentClientsAndIneligiblePatientsCountAsHospitals` and `TestSkipRequiresConsecutiveRefusalsAndATrainingRound`.
