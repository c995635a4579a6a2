# Adding decision groups to a running ledger

## Problem

A name's decision group was its hash modulo a count that `init` fixed. A ledger that started with four groups had four leaders for all studies and transactions, however many nodes it got.

## Large values apart, or more groups

| Option | Outcome |
| --- | --- |
| Store sums and models in the shards | Not built. A study would wait for whichever shards have its versions, so one lost shard could stall every model. It also adds nothing for small transactions. |
| Store them in groups of a fourth kind | Not built. Those groups must be created online and restored too, and a value needs a protocol for its deletion across two logs. |
| Add decision groups (chosen) | One new command in each old group. Studies, transactions, history and the archive need no other change of their own. |

## Which group has a name

A retry must find its first try, for as long as the window lasts. The old groups can have 100 million keys, of any form.

| Option | Why not |
| --- | --- |
| Split a group, and move half of its state | Its audit chain and sealed history cannot be divided, and the shards' holds name it. |
| A directory in the catalog | Every transaction would need the catalog, which is on no round's path today. |
| Route a UUIDv7 key by its time | Other keys would never leave the old groups. A key from a clock that is ahead may already be in an old group, and no group knows the latest time among the keys of version 3. |
| Switch all nodes to a new count in two phases | A paused node's call can arrive after any number of phases. Only the old group's own log can refuse it. |
| Ask the old group first (chosen) | It costs a query for each new name, for good. |

The answer "delegated" never changes, so a node caches it, and takes it from its own replica if it has one. A name that hashes to the same group under both counts needs no query.

## What had to follow

Each of these depended on a fixed count without saying so. We found them by reading every use of the count.

| Hazard | Rule |
| --- | --- |
| A lowered ceiling or a new committee is announced to every group. A stale node would omit the added ones, and they would start without the earlier announcements. | An old group rejects the delegation until the added groups require what it does. After it, its results have the count, and the announcing node goes on. |
| A merge searches every group's access log, and would charge too little if it omitted one | It takes the count from group 0, which delegates first |
| The groups together may have one unarchived share. An old leader would keep a quarter beside twelve new sixteenths. | It divides by the count in its own results, and reports no delegation before that command is archived |
| A grant that is closed before its study exists makes the group reject a delayed creation. The creation could go to an added group. | Closing it makes the group keep the name |
| A dropped UUIDv7 key is refused, not charged again | A group does not delegate a key that is too old for it |
| A restore reads the count from the archive's record. A concurrent change of the locations can leave a second record of the same version. | The count is written in two successive versions |
| A backup lists the groups before it copies them | It starts again if its copy of the catalog has more |
| A stale node would let a voter that lost its disk create the group again | A replica is created only after a linearizable read shows the group as new |

## Checks

The simulation runs the production finder and the delegation steps with stale layouts, crashed leaders, delayed duplicates and restores. In 100 seeds, a group refused 336 openings of
delegated keys. Its first failure was in its own account, which looked for the tries of one key only within one group. It does not create the Raft groups, which tests on real nodes do.
Two seeded defects, an opening of a delegated key and the delegation of a stored one, are caught within 8 seeds.

A test that interrupted the addition by a restore found that the restored ledger refused the repeated command for a moment, until it had added its archive's locations. That is now a retryable error.

## Under load

These ran on a shared machine, with 40 studies of 400,000 patients every 10 s and 500 transactions a second. The ledger grew from 5 to 10 nodes, and then from 4 to 8 decision groups.

| Steal | Nodes, groups were added in | On time | Transactions' p99 | Verdict |
| --- | --- | --- | --- | --- |
| 21% | 13 s, 30 s | 55% | 10.8 s | **Invalid** for a lag of 870 ms, with no violation. Several nodes and an aggregator stalled at once, from just after the nodes were added. We attribute that to the machine. |
| 8% | 3.8 s, 0.7 s | 100% | 250 ms | **Failed** the transactions' limit of 100 ms, and nothing else |

A third run, with 14M patients, was starved before the enlargement began: enrollment took 86 s, and no round was released. We stopped it, so no run has the consortium's size.

A rolling upgrade of the ledger and the aggregators from version 3, followed by 2 to 6 groups under load, passed with the trustees and relays of version 3. Version 3's command line retried old keys and charged new ones correctly.
Its `audit verify FILE --live` refuses a copy that has fewer groups than the ledger.

## Limits

Existing studies do not move, so adding groups does not relieve a group that its present studies overload. A transaction needs its first group as well as its owner. An aggregator of version 3 reads the count
only at its start, so `add-groups` refuses while one runs.
