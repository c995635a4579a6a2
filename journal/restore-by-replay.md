# Restore by replay

**Problem.** Version 3 rebuilt the time after a backup from receipts that every hospital kept, through a second implementation of enrollment, prior
spend and merges ([the earlier design](backup-and-restore.md)). About ten known issues had that one cause. It also needed two numbers that nobody could
check, and an edit of every node's configuration. With [the archive](archive-model.md), the log itself survives, and the remaining problem is that each
group's log ends at another instant.

## Decisions

Only the chosen designs were built, unless a row has numbers.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What changes the state | One command for each kind of group, through `Apply`. The restore reads the other groups to fill it in. | Offline methods, as before: they were where the second implementation grew. |
| A hold whose decision the decision group has already discarded | An observer keeps discarded decisions until the shard's replay has passed them | Charging it in full. A round that was aborted in the last second would cost 3 million patients a round, although the archive has its end. Access records would resolve only direct transactions. |
| Sequence numbers | Continue above the highest that any shard has seen, and restart the queues at 0 | A jump of 2^40 for each epoch. The access log is listed by counting through sequence numbers. |
| Models, which lag the log | The log keeps an empty placeholder, so that every command applies as it did. The restore fills it if the hash matches, and otherwise drops the version. | Zeros of the right size: 4 MB for each masked sum and model of the replay. |
| A study that retains one version, whose successor is not archived | The observer also keeps the newest version that retention deleted | Stopping the study |
| Running studies | They continue. A pause waits for the archive, so none is lost. | Pausing all, as before, which was a manual step for each study. It remains for a stated bound. |
| The restore's ID | A file in the data directory. An empty node asks the archive, and then its peers. | The configuration. A stale value there caused a rollback in version 2. |
| Which epoch a repeated `prepare` starts from | The latest that has run or that a node has applied. It fences the prepared ones too. | Always the newest. A mistyped `--unrecorded-share 1` could then never be corrected. |
| A restore of a running ledger | Refused without a flag, if a node answers or the archive grows within 2 s | No check, since the fence makes it safe. But it cannot be undone, and the archive's records lead from any copy to production's locations: an operator who rehearsed as in version 3, on a copy, would have ended production. |
| A backup | One more snapshot with log indexes, and with the archive's key and locations | Restoring it by itself, which would bring back the gap although the log exists. |
| An auditor's longer copy | The marker is the restore's first record, so `--live` can prove that all before it matches. It still fails. | Success with a note. The operator can write a marker at will, so a loss must be noticed once. |
| Where the replay keeps state | A temporary Pebble store | Reading the snapshot's chunks on demand, as version 3 did. Each new transaction looks up its key, which would decrypt 1 MB once the index outgrows the cache. |

## The bound on a patient's spend

The goal was an excess of at most the holds that are open at the loss, and 0.1% of the allowance. What holds is

    true spend <= restored spend <= true spend + share + sum over H of (reserved cost - charged cost)

where H is the patient's holds whose end the archive lacks. Besides the open holds, H has those that ended after the last counted write. That is about a second, or the
whole of an outage of every location. The [disaster check](disaster-check.md) tests this bound, and the age of that tail.

The goal's wording cannot hold while a commit takes effect before it is archived. Take a hold that is archived, and two ledgers that are lost just after it has ended: one has
committed it, and one has released it. Their archives are equal, so the restore is. The first requires the full charge, which in the second is an excess with no open hold.

| Option | Why not |
| --- | --- |
| Every commit waits for the archive before it has an effect, and a restore releases the other holds | This meets the wording. But it adds a third wait to each round, before the unmasking, and one to each direct transaction, which the share exists to avoid. Charged rounds and commits would also stop during an outage. |
| A hold stays open until its release, expiry or refund is archived | While no location works, holds would outlast the promised 60 s. |
| Only the answer to a release waits | It changes no balance, only what counts as open. An expiry and a round's refund have no caller to wait. |
| Write a segment at once after each refund | It shortens the tail and leaves the bound as it is. Under load, rounds already cause such writes: the oldest lost end was under 0.1 s in three scenarios of 50 losses. |

None was built.

## The frozen restore

`TestFrozenRestoreEqualsThatOfThirdVersion` compares every key and value that `prepare` writes for the three stored backups with what version 3's own binary wrote: 536 pairs and the reports.
They are equal, apart from the restore's ID and time. Version 2's binary is no reference: for its own backup it differs from version 3's in the format of prior spend and in the balances of an unfinished merge's shard.

## Speed

`prepare` on one archive: 14 million enrollments, 120 rounds of 3 million patients and 120,000 transactions, in 8 shards. The machine's 32 cores were
shared, at a load of 30 to 50, so the times are rough.

| Version | Time | CPU |
| --- | --- | --- |
| Shards first and then the decision groups, each key written to Pebble by itself | 28 s | 100 s |
| One pass for all groups | 14 s | 99 s |
| Also a write buffer of 16 MB for each group | 11 s, 16 s | 83 s, 88 s |

The first design replayed the shards first, so that their holds could select the decisions to keep. One pass needs only a lower bound of each shard's
position, which is also less code. I expected the buffer to matter most, from a profile in which Pebble had half of the CPU. Measured by itself, on
newer code of the shards, it gained only 13% of the CPU. Enrollment is still 40% of it here, because this log has all of it.

On the same busy machine, 150 s of `consortium.json` with 8 clients and 5,000 parameters left 800 MB of log, with the enrollments, 750 rounds and 300,000 transactions.
`prepare` took 18 s, 131 CPU s and 3.3 GB, and every replica had recovered after 22 s. From that ledger's snapshots, 680 MB, it took 6.4 s, 29 CPU s and 2.0 GB, and 12 s in all.

The full run came later, at commit 46fad258 on a quiet machine: 570 s of `consortium.json` on the production topology, with 3.5 GB of log, 4.3 GB of snapshots and 1.2 GB of models.
In three restores with a warm page cache, `prepare` took 14.4, 24.6 and 16.5 s, and every replica had recovered after 53.7, 55.5 and 50.2 s. So the replay is
no longer most of the time. It may also have covered less than the whole log, because the ledger had taken 42 snapshots of its 21 groups.
[Performance](../docs/performance.md#restore) has the commands.

## What went wrong

- The first version reset `max_unarchived_share` to its default, because the setting lives in the placement, which a restore drops. An operator's 0
  would silently have become 0.1%.
- `node remove` is acknowledged before its last move is archived. The catalog then remembered the node as "removing", and forgot it at the next restore.
- I judged it too rare to matter that a decision group's snapshot can be later than a confirmation whose `Settle` the shard has not archived. The
  simulation found it at once, as an overcharge.
- A later merge needs `--assume-unsampled` if a direct transaction that was charged in full had both tokens. A commit may declare sampling, and that commit is lost.
