# Leads that version 3 left open

All runs used the source of 54517a6 with added logging, on a shared 32-core machine with a load average of 40 to 160.

## Holds that seemed to last 277 s

A starved benchmark reported holds that ended up to 277 s after their owners stopped. Was the ledger late, or the observer? We made each
decision group's leader log, every second, its wall clock, its logical clock, its oldest open reservation, and the longest time for which a
shard had left a decision unconfirmed. The load was 1,900 transactions a second of up to 36 hot patients, with a timeout of 30 s. 5% were
abandoned, and a leader was killed twice.

| Cores for everything | Load | The checker's longest hold | Oldest reservation, by the wall clock | Longest settlement stall |
| --- | --- | --- | --- | --- |
| 8 | 90 s | 32.1 s | 31.5 s | 1.0 s |
| 2 | 90 s | 44.8 s | 32.0 s | 0 s |
| 1, with 60 clients | 90 s | Stopped after 200 s, with the generator still polling | 33.1 s | 6.5 s |
| 1, with 60 clients | 30 s | 81.7 s, and 132 violations | 33.0 s | 1.7 s |

The observer is late. It polls at most 32 transactions of a group at a time, and in the last run a poll waited over 30 s for its turn. We did
not reach 277 s, but the checker's figure grows with the starvation, and the ledger's does not. Such a run is already invalid for its lag, so the checker stays as it is.

A wrong turn: one run showed 461 violations of balances. Our own logging had written to the standard output of the generator's
subprocess, which carries its RPC, and so lost its history.

## Lease expiries at 1,024 decision groups

Each aggregator renews its lease on a group twice a second, and the group's clock takes up to four more entries. With two aggregators,
1,024 idle groups commit about 8,000 entries a second.

| Cores for everything | Result |
| --- | --- |
| 6 | 96 of 96 rounds, no violation and no expiry, but failed renewals and two missed latency criteria. The three nodes used 254 CPU seconds in a run of 60 s. |
| 4; 2 | The cluster did not become ready. One node applied 4,732 expiries in the first, all of leases without a study. |

So expiries at that size come from a ledger that lacks the CPU to commit a renewal within 5 s. We did not reproduce one with an open attempt. It would abort the attempt
uncharged, as the lead saw and as designed. The sizing page now gives the idle cost; the largest measured deployment needs 4 groups.

## The dual-stack host

Confirmed, in minio-go's `makeTargetURL` and with a transport that opens no connection: for `s3.eu-central-1.amazonaws.com`, requests went to
`BUCKET.s3.dualstack.eu-central-1.amazonaws.com`. They now do only if the operator names that host (`TestRequestsGoToTheNamedHost`). For
Amazon's hosts the library still selects the bucket's region, and us-east-1 for a region that it does not know. It follows no redirect.

## Damage to the last record of Pebble's manifest

We had written that such damage cannot be told from a torn write. That is true of the manifest, but not of the directory: Pebble deletes a
write-ahead log only after it has synced the record of its flush. The expected-failure test lost no data at all, because Pebble had kept
the log for reuse and replayed it. A flush during a start does lose data. `checkManifest` now refuses an invalid last record if the log
that the valid ones need is gone. It does not detect a lost ingestion in the store of version 1 or 2.

## Limits that no design removes

- **Damage that an earlier release has already opened.** Pebble has then rewritten the manifest and deleted the tables. The directory is
  a valid store with fewer keys, so only the comparison of replicas can find it, and that follows every start.
- **A token in a transaction key from before version 3.** Every hospital could already export that record, and no change recalls a copy.
  Removing it from the log would make the log fail verification against those same exports.
- **A snapshot of both of an agent's directories.** The agent then has exactly the state from before the revocation, so no local rule can tell the two apart.
  A record in the ledger would miss a revocation made while the ledger is unreachable, and would trust the operator with the hospital's consent.
  Suspending every approval at each boot would stop studies at every reboot, and still miss a snapshot of memory.
