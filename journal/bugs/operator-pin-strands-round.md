# `manifest pin` stranded a charged round

Found by a model tester. A manifest that `publish` had refused was pinned on one ledger node, and the round was never released.

**Cause.** Only `publish` checks the charged rounds, and `pin` is offline.

**Fix.** On a file that a ledger node's or an aggregator's configuration beside it uses, `pin` refuses a removal that leaves some earlier
committee more than f short, unless it has `--in-force`. A check in the node would not do: an aggregator that shares the file adopts it too,
and so does a restart.

**Cost.** The check is conservative, and misses a file in another directory than the configuration. A round that is stranded all the same
fails with the reason.

**Test.** `TestPinOnAServerRefusesRemovalsThatAChargedRoundMayNotSurvive`.
