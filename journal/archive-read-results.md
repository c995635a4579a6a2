# What a failed read of the archive means, and where its log ends

## The problem

Model testers made restores lose acknowledged withdrawals, with exit code 0, in five ways: a 404, a proxy's page, an unmount, a damaged backup and a replaced
location. Each reader decided for itself what an error meant, and all of them took "not found" for "never existed, or pruned".

## Reads

A read now has one of four results, in `internal/archive/read.go`: intact, unreadable, corrupt, or absent. An object is absent only if its location's
listing agrees. Unreadable takes precedence over corrupt, because the copy that was not read may be intact.

| Option | Result |
| --- | --- |
| Treat unreadable as corrupt | Loses data. A removal ignores corrupt objects, a restore omits corrupt models, and pruning deletes corrupt segments by their time. |
| Treat unreadable as a part of the log that is missing | An operator who passes bounds of 0 for a lost location would silently accept a transient fault too. |
| Fail on every unreadable object | A superseded segment, or a copy that another location has, would block the restore. |
| Chosen: fail unless another copy or a later segment shows that nothing is lost | An object that is unreadable for good needs the operator to overwrite it. Deleting it would hide the loss. |

A listing after every miss would make a verification beside pruning quadratic. So a reader keeps each location's latest listing: a name that it lacks
stays absent, and concurrent misses share one new listing.

## Listings

No single response shows that a listing is partial. So the commands of a restore use a store (`internal/backup/checkedstore.go`) that takes the union of two
listings, repeats a read that misses, and checks between the two that the location still has its records. The running ledger does not need it: it checks
its marker after each write, and repeats its maintenance.

The first version checked the location after both listings. A mount that was absent for both and then returned would have passed.

`TestOneStorageFaultLosesNothing` injects each fault at each call. It found one bug that no tester had: `restore apply` succeeded without a witness
in a location that had failed once.

## The end of the log

An older copy of the archive is consistent, so only something outside it can show what it lacks.

| Evidence | Used |
| --- | --- |
| The settings of running nodes, of the configured node's placement cache, and of the replayed catalog | Yes. They name a replacement, and a disk also names a later restore. |
| The time | Yes. A running ledger takes a snapshot every 10 minutes even if it is idle, so an archive that is 15 minutes old needs `--lost-at`. |
| That a node answers | No. A surviving minority answers beside an older copy too. |
| The archive marks in a surviving disk's checkpoints | No. Opening the store changes the disk, and a checkpoint's mark is older than the log's. |
| A segment each minute from an idle ledger | No. It would spare an idle ledger's restore its bounds of 0, but pruning could not delete such segments between snapshots. |

The time of the loss is the operator's statement, and nothing can check it. The manual says where to take it from.
