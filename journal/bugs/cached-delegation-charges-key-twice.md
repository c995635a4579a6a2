# After an upgrade and `add-groups`, an old key was charged twice

A model tester found it. Version 4 had dropped transactions whose keys were no UUIDv7. After the upgrade, the operator added decision groups while the ledger still read those keys from the archive.
A client retried an old key and was refused. Its next retry through the same node was charged again, in an added group.

A group reported a forgotten key as delegated, and took it back once it had remembered it. But nodes cache a delegation as an answer that never changes, and stop searching the archive once all keys are remembered.

`AddDecisionGroups` is now unavailable until each first group has remembered every key, so no delegation changes. Not caching was rejected: a lagging replica, or the last `RememberKeys` between
two steps of one reservation, gives the same stale answer.

Test: `TestGroupsAreAddedOnlyOnceEveryKeyIsRemembered` has the rule. In the tester's script, on real processes upgraded from version 4, `add-groups` now ends only after the keys are remembered.
