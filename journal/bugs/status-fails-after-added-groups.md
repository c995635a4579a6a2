# `status` exited with 1 just after `node add-groups`

- **How it showed:** For about 2 s after the command had reported success, `status` said that an added group had no aggregator.
- **Cause:** The command waited for the ledger alone. An aggregator learns of the new groups at its next renewal.
- **Fix:** If any decision group has an aggregator, the command also waits until all do.
- **Test:** `TestAddedGroupsAwaitARunningAggregator`.
