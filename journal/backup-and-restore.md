# Backup and restore

**Problem.** Losing a group's majority lost lifetime spend for good. Restoring disk copies was worse: it silently granted spent
allowance again, and undid withdrawals. Copying the state is the easy part. The hard part is the gap between the copy and the loss.

Only the chosen design was built. The alternatives below were rejected by argument, and have no measurements.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Groups are captured at different instants | Decision groups first, then shards, then the catalog. A commit follows its holds, so a charge that a shard lacks is after the backup's audit head. A restore charges every hold and empties the queues. | A consistent cut needs a barrier across all groups, and would save only a few seconds of a gap that has to be covered anyway. |
| Admitting nothing until the gap is covered | Cover it offline, once, and store the result. Every node loads identical bytes. | A quarantined live cluster needs new commands in both state machines, and a check on every reservation. |
| Who may export | A ledger node's certificate, which already receives snapshots | The operator's would gain the access log and the salt keys. |
| Unit of storage | Chunks of about 1 MB of an opaque key space, cut by a hash of the key | Pebble's files differ between replicas, and change at each compaction. |
| Withdrawals and prior spend | The client library syncs a receipt before it returns | No worst case bounds a withdrawal. A synchronous write to the repository would make withdrawals fail while it is down. |
| Patients enrolled in the gap | Every later enrollment bears the gap's charge | Ending that once hospitals have imported again would understate the spend of anyone they missed. |
| Cached indexes | Retire the slots that may have been assigned | Reusing them charges one patient for another's records, and agents of the first release cannot be told to drop a cache. |
| Round numbers | Append the surviving audit records, and skip the rounds that may have run | Reusing them lets one version name two models, each with a valid receipt, and exceeds the approved round count. |
| Surviving nodes | The restore's ID is in the disk's owner record, the Raft handshake and the peer service's path | A higher Raft term would overwrite their logs, but they would still pass on their cached policies and placement. Requiring revocation needs a trustee quorum even when the nodes are known to be destroyed. |

## Second design of the gap's patients

The first design kept a few facts for each lost token, and applied them at its next enrollment. Whoever imported first then chose the policy.
The restore now enrolls those patients itself, from receipts that have the policy and the indexes, so every replay takes the path of a patient
of the backup. Rejected by argument: refusing or exhausting a later import under another policy, which punishes a documented conflict, and
scaling an unnamed patient's charge by the ratio of orders, with which `--unrecorded-share 0.03` would exhaust every later patient of a strict
policy. `TestRestoredLedgerNeverExceedsLostLedger` compares two restores with their lost ledgers after every repeated call.

A first version of the layout check asked a node for its counts. That extra connection moved the point at which two testers' scripts stall a
backup, so they passed without their triggers. The check now reads the exported catalog.

## Numbers

With 14 million patients (470 MB), a full backup took 1.9 s and a restore 14.4 s. The backup cost 9.2 CPU seconds in the command,
and an export 2.0 in the nodes. At the ceiling an hour has 18,000 rounds, so an hourly backup adds 0.6 ms to each: 0.12% of the 0.5 s
target. By extrapolation, 2% is reached at about 7 GB that all change within the hour.

That ledger had almost no spend by study. A tenth of `consortium.json` grew from 115 to 243 MB in 70 s, and each backup uploaded
about 45% of the state's size, because the models were new. That run had no violation, but missed its latency and admission criteria
on a machine with a load average above 100, so it says nothing about a backup's effect on latency.

The nodes send their whole state each time. If that becomes the limit, let them cut and hash the chunks, and send only unknown ones.

## What failed

- The first test of surviving nodes passed with the peer service's exclusion removed. It now calls the survivor itself, and fails.
- The first run at 14 million patients never finished `audit access`. Transactions of 2.8 million patients were being added all
  the while, and the export has no fixed end. The test now uses smaller ones, and pauses them during that export.
- Receipts of the load generator's prior spend put 636 MB in the user's configuration directory, about 45 bytes for each patient.
  `Config.DiscardReceipts` exists for that case.

## Open

- An audit record names no patients, so a recorded round is charged to everyone. Per-patient records at the hospitals could narrow that.
- A statement has no line of its own for a gap.
