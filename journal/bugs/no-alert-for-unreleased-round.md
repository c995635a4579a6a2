# No alert fired while a charged round waited for the trustees

Found by a model tester. The trustees lost their route to the ledger, so they signed a round and could not reveal it. Training stopped, and only `pomona status` showed that.

**Cause.** The rules counted attempts that had ended. A charged attempt is retried until it is released.

**Fix.** `pomona_delayed_releases` counts the charged rounds that an aggregator is retrying, for any cause, and `PomonaRoundNotReleased` fires after four minutes.

**Tests.** `TestDelayedReleaseIsCountedUntilItSucceeds`, and `releases` in `deploy/alerts_test.yml`.
