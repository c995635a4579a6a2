# Idle studies stayed on one aggregator

Found by a model tester.

- **How it showed:** Six studies that started late, or whose trainers had stopped for a while, stayed on one of three aggregators.
- **Cause:** An aggregator that passed an idle study on took no study for balance for 10 minutes.
- **Fix:** A lack of clients defers moves only if the study has stalled at this aggregator before, and has since advanced only elsewhere.
- **Cost:** An aggregator that clients do not reach may get a study back once, which stalls it for another 70 s.
- **Test:** `TestIdleStudyDoesNotDeferMoves` and `TestStudyWhoseTrainersStoppedDoesNotDeferMoves`.
