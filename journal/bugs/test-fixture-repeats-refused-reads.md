# The ledger's test fixture hid refused reads

Found by a model that reviewed changes to tests.

- **How it showed:** `TestShedRoundReachesItsResearcherAndTheStatus` no longer checked that a read is served while rounds are shed.
- **Cause:** For one test that saturates the machine, every budget read of the fixture repeated `OVERLOADED` without a bound.
- **Fix:** The fixture fails on a refused read. Only `TestConcurrentReadsSeeTheirOwnCommits` repeats a refused call, for at most 10 calls.
