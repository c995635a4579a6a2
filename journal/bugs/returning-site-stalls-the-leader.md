# A returning site stalled the leader that served it

- **How it showed:** On three sites, transactions took seconds for 40 s after a killed site had restarted, and the leaders stayed spread over the sites afterwards.
- **Causes:** The leader read every segment of its log once for each group and each returning node, 40 reads at a time, each into a new buffer of 8 MiB. Its refusals then raised the spread level to 2. And a group moved
  back to a node as soon as that one replica had caught up.
- **Fix:** A leader keeps a missing voter's entries in memory, reads for two transfers at a time, and skips other groups' entries. With a distant quorum, only busy cores spread the leaders over the sites. Leaders return once the whole node has caught up.
  [The entry on three sites](../three-sites.md#the-catch-up) has the runs.
- **Tests:** `TestLeaderKeepsAMissingVotersEntriesWithinItsLimits`, `TestReadSkipsLongRunsOfOtherGroupsEntries`, `TestOnlyABusyLeaderSpreadsLeadersOverDistantSites` and `TestLeaderWaitsUntilItsPreferredSuccessorsNodeHasCaughtUp`.
