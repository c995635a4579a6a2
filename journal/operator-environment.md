# Directories, files and labels that are not ours

Model testers found a `desktop.ini` that stopped restores, a target label that hid a lost quorum, and a drop-in that rewrote a backup
unit. Each was one case of a kind, so we listed every place of that kind first.

## Reading a directory

| Reader | Before | Now |
| --- | --- | --- |
| A repository's four collections, on disk or in S3 | Took any entry for a backup, lock or restore. A prune deleted it. | A pattern for each collection |
| An agent's approvals | `._STUDY.approval` failed the listing | The pattern of a study's name |
| `pomona init` | Refused a new volume for its `lost+found` | Refuses only a deployment's entries |
| `ledger init` as root; restricting a data directory | Changed the owner or mode of `lost+found` and `.snapshot` | Only names of portable characters |
| Pebble | We assumed that it matched its own names. A model tester's [`@SynoEAStream` files](bugs/sidecar-file-stops-ledger-node.md) stopped every node. | Sees only names of portable characters |
| Raft segments, an account's temporary files | Already matched their own names | The same |

A list of foreign names was the other option. It has no end (`NAME:Zone.Identifier`, `NAME@SynoEAStream`, `aquota.user`), so
`config.ListNames` and `ListObjects` require the pattern of the caller's own names. The fourth row cannot, because Pebble chooses its names.
It may therefore still change the owner or mode of a `desktop.ini`, which harms nothing.

## Replacing a file

A rename over a symbolic link left the real file stale, and a rename drops an access control list. Worse, the mode of such a file shows
the list's mask as its group bits, so copying the mode alone granted the group access. `config.PendingFile` now does every replacement.

- Following links lets a service redirect a command that root runs in its directory. So root follows another user's link only to that
  user's file or directory.
- `/dev/stdout` is a link too, and can end at a log that the shell appends to. Links under `/proc` are refused.
- Only a write in place keeps hard links. That is not atomic, and would change a backup made with `cp -al`. We rename, and warn.
- If the group cannot be kept, the new group gets only the access of other users. A refusal would stop a server whose files had
  `chown pomona` without a group.

## Alert rules

We first planned to rename the label `group`. That breaks dashboards, and the old series would fire `PomonaQuorumLost` for a day.
`honor_labels` depends on a setting that the rules cannot check. `by (group, exported_group)` splits a Raft group whose nodes have different
target labels. So recording rules restore our label from `exported_group` and drop all target labels. That would let a staging
deployment's leader hide production's outage, as it did before, so the series now have `pomona_deployment`.

## systemd

`pomona-.service.d` applies to every unit with that prefix. Each unit now has the whole sandbox, and a test keeps the five copies equal.
Links to one drop-in would avoid the copies, but a unit that is copied alone would lose its sandbox silently. `RemoveIPC` went too: it
deletes the shared memory of every process of the unit's user, and the training program runs as the agent's.
