# A model of the archive's waits and the fence

## Problem

A restore reads logs that end at different points, while an old majority may still be running. The rules that make this safe are
about order: what waits for the archive, and whether the fence is checked before or after a write. Tests on processes meet few of
those orders, so `spec/archive.pml` was written before the code.

## What the model is

One shard with one patient, one decision group, and a restore that may begin at any step. The old ledger never stops, so a ledger
that lost its disks is just one of its runs. After the restore, in every later state of the old ledger:

- the restored spend is at least the old ledger's committed spend, so the two ledgers together stay within the allowance;
- it exceeds that by at most the holds whose outcome no log has, plus `max_unarchived_share`;
- every answered enrollment and withdrawal, and the opening of every committed round, is in the restored logs;
- the committed transactions without a restored access record cost at most the share.

## Size

| Model | States | Time on one shared core |
| --- | --- | --- |
| Two transactions and two locations together | Over 9M after 19 s, and unfinished after 100 s | |
| A round and a transaction, one location | 4.4M | 6.6 s |
| Two transactions, one location | 2.7M | 4.6 s |
| A transaction and a withdrawal, two locations | 0.9M | 1.8 s |

The first try was too large because each location adds two log positions to the state. The rules for locations do not depend on
what the entries are, so the three small scenarios replaced it. None has a violation.

## What it showed

Each of 12 seeded defects gives a counterexample, so no rule is spare. Three of them decided the design.

| Option | Result |
| --- | --- |
| Bound only the shards' unarchived holds, as first designed | Balances are right. But shards can archive while a decision group's leader cannot, and then any number of charges has no access record. A later merge would miss the overlap of those transactions. So a decision group bounds its unarchived admissions too (`DEFECT_ADMISSIONS_NOT_BOUNDED`). |
| Look for the fence before the write | A write that passed the check lands after the restore has read, and is acknowledged. The check must follow the write (`DEFECT_FENCE_CHECKED_BEFORE_WRITE`). |
| Record a degraded mode in the catalog before one location counts alone | Not needed. The model lets either location count alone at any time, and is safe as long as the restore fences and reads both. A record would not spare the restore that either: a location whose log ends with "both healthy" cannot show that the other did not go on alone. |

"The holds then open" in the upper bound means those whose outcome had not reached the archive. A release never waits, because a
hold must end within 60 s even without an archive. So a hold that was released in the last second is charged in full.

## What it leaves out

Raft, snapshots, pruning, changes of the list of locations, and a store whose reads do not see an earlier write. The model assumes
that a read after a completed write sees it.
