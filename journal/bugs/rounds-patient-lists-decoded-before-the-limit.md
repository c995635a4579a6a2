# Patient lists were decoded before their limit applied

Found by a model that read the code.

- **How it showed:** Concurrent joins could take about ten times the memory that their requests counted for.
- **Cause:** The attempt's limit on named patients applied after the decoding.
- **Fix:** A list is counted first, and the lists being checked may not exceed that limit together.
- **Cost:** Joins beyond it get a retryable refusal.
- **Test:** `TestListsAreCountedBeforeTheyAreDecoded` and `TestJoinCountsItsListBeforeDecoding`.
