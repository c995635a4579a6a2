# An aggregator served weights that the ledger never released

Found by a model tester.

- **How it showed:** After a short partition, clients trained from a second version 2, with noise that the released one had rejected.
- **Cause:** The ledger answers a second release with success, and the aggregator kept its own result. Its runner also outlived the lease.
- **Fix:** The aggregator keeps its result only if the outcome has the same hash and reason, and compares its cache with the ledger's hash at every
  attempt.
- **Cost:** None.
- **Test:** `TestAggregatorServesTheReleaseThatCameFirst`.
