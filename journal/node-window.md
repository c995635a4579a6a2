# One window for a node's large commands

## Problem

With [gathered leaders](gathered-leaders.md), transactions of `consortium.json` had a p99 of 64 to 75 ms in good runs and 327 in a bad one, against a goal of 50.
`aligned_exhausted.json` is the hard case: 90 studies reserve in the same instant, beside 1,000 transactions a second of up to 1,000 patients.

A temporary build logged each transaction's steps in the client and the ledger. It also logged each slow entry's queueing, replication and application, each slow sync,
every wait at the archive's gate and in admission, and the oversleep of a goroutine in every process.

## Choice

[The earlier window](large-entries.md) is for one group, and counts bytes. But a round sends 16 entries of 115 to 230 kB to 16 groups at once, which are 9 to 18 MB on five disks.
While small transactions arrive, all large commands of a node now pass one window of 512 KiB. Each counts as at least a quarter of it, and leaves when it is applied, or after 20 ms.
