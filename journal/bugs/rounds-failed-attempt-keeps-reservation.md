# A failed attempt kept its reservation after one lost abort

Found by a model tester.

**How it showed.** An attempt failed while its aggregator could not reach the ledger for 2.8 s, and was still reserved after 100 s.

**Cause.** The aggregator tried the abort for 2 s, and then relied on the next attempt or on a deadline of up to an hour.

**Fix.** The runner repeats the abort until the ledger confirms it or the runner ends, after it has released the round's memory. It aborts only attempts that it opened, so a deposed runner cannot end its successor's. An attempt whose model fails to load is now aborted too.

**Test.** `TestLostAbortIsRepeated`.
