# Idle studies stayed on one aggregator

Found by a model tester.

- **How it showed:** Six studies that started late stayed on one of three aggregators.
- **Cause:** An aggregator that passed an idle study on took no study for balance for 10 minutes.
- **Fix:** A lack of clients defers moves only after a study's first round, and once in each round.
- **Cost:** An aggregator that no client reaches may get a new study back once, which stalls it for another 70 s.
- **Test:** `TestIdleStudyDoesNotDeferMoves`.
