# One ledger node with a wrong date stopped the studies of the groups that it led

Found by a model tester.

- **How it showed:** With a leader two days ahead, no round ran in 100 s, and each attempt said that too few clients had joined.
- **Cause:** An attempt's epoch came only from that node's clock, and agents refuse one that differs from their own by more than a day.
- **Fix:** If the aggregator's date differs that much from the leader's, it logs a warning, and changes between the two after each attempt that too few
  hospitals joined. So it tolerates either wrong clock. Agents check the epoch as before.
- **Cost:** One failed, uncharged attempt for each study when the fault begins, and after each change of its aggregator.
- **Test:** `TestRefusedRostersAlternateBetweenConflictingClocks` and `TestLocalEpochIsUsedOnlyIfTheClocksConflict`.
