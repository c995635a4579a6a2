# A late commit said that a committed transaction did not exist

- **Found by:** a model tester.
- **How it showed:** A commit with `uncharged_patients` was repeated after the window, while one token's shard was down. It failed with `NOT_FOUND`, although a read of the transaction gave `COMMITTED`.
- **Cause:** Tokens of an unavailable shard are resolved from the reservation. That lookup knows only the window, and its error was returned without a search of the archive.
- **Fix:** The error goes through `explainDroppedKey`, like the commit's own. The other callers of that lookup treat an absent key as new, and the opening decides.
- **Not reproduced:** One later run of a model tester's record check had that answer during an outage of the archive. Seven runs on three nodes, with outages and 938 commits after the window, had none.
- **Test:** `TestRetriesAfterTheWindowFindTheCommit`.
