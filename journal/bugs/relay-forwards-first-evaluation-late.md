# On a slow link, a relay forwarded a study's first evaluation too late

- **Found by:** a model tester. It was a regression of [the separate estimate for short sums](relay-drops-round-after-evaluation.md).
- **How it showed:** An evaluation's sum took 2.7 s, and one of three clients crashed. The relay held the other two vectors until 2.25 s before the deadline, so the evaluation lacked the whole hospital.
- **Cause:** The estimate for short sums knew nothing until one had been sent, although training sums and the model's download had measured the link.
- **Fix:** Each attempt with short sums imports the other estimate, scaled by the vectors' packed sizes, or by the model's size if only a download was timed. That is a lower bound for the margin, and the expected duration until a short sum has been accepted. Nothing flows in the other direction, because a short sum can measure just the round trip.
- **Rejected:** An unscaled copy, which sends clients to direct uploads when their sum still has time. Scaling by the model's size alone, which halves the estimate after 16-bit training sums. Importing only once, which ignores a link that has slowed since.
- **Cost:** On a slow link, an incomplete evaluation sum leaves earlier, so later vectors may need a second one.
- **Test:** `TestEvaluationWithADropoutPlansWithTheLinkRate`. On real processes, the evaluation has 11 of 12 clients, where it had 9.
