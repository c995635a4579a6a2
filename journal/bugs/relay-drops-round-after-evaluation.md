# Behind a relay on a slow link, a hospital missed the round after each evaluation

- **Found by:** a model tester.
- **How it showed:** With training sums of 1.4 s, at most one of six clients survived the next training round.
- **Cause:** The relay had one estimate of a sum's duration for each study, and an evaluation's short sum set it to 10 ms. The next round forwarded its first vector alone, and the others' direct uploads starved the second sum.
- **Fix:** Sums of under half of the model's size have an estimate of their own. Both estimates check their last fallback against each announcement, which describes only the round before it.
- **Rejected:** An estimate in bytes a second. A short sum measures the round trip, and would predict a training sum many times too slow.
- **Test:** `TestEvaluationLeavesTheForwardTimeOfTrainingRounds`. On real processes, all six clients survived rounds 5 and 6 in two of two runs, against one before.
