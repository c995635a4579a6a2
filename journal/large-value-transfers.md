# Large values off the critical path

## Problem

Commit (197 ms) and release (207 ms) were most of a round's overhead in `consortium.json`, against about 90 ms together with 40 kB models. Each put 4 MB through the
decision group's log in four commits, with [small commands](large-entries.md) waiting behind them. A replica on a slow link could never fetch a snapshot.

## What changed

| Change | Effect |
| --- | --- |
| [Uploads in 16 bits](rounded-uploads.md) and [models as steps](model-steps.md) | The sum is two log entries, and the release one, which it shares with its command. Before, they were four each. |
| The aggregator stages all but the sum's last chunk while the trustees prepare | Hides the lesser of the prepare stage and the staging: 1 to 8 ms on one machine, and a round trip to the hospitals in a deployment |
| A node neither parses nor hashes a model that arrives as a step | 2.3 ms of SHA-256 a round, by the earlier measurement |
| The leader reads a chunk from its own state | No round trip to a quorum, and two copies fewer. Those copies were 1.2 of the 4.4 GB that a profiled leader allocated. |

We ran 15 studies of 1M parameters and 6 clients, at 3 rounds and 50 transactions a second, on five nodes, while the shared machine was quiet. The medians were 13 ms for the commit and 29 ms for the
release, which includes decoding and the optimizer. Transactions had a p99 of 14 ms in a second such run. That load is far below the consortium's, and we did not time the changes separately.

Staging the *whole* sum was the first design. It adds a commit in sequence whenever the trustees answer faster than the ledger replicates, which on one site they do. With the last chunk in the
commit's own entry, the number of entries is unchanged. A staged prefix expires after 30 s, so the aggregator stages it again if the commit finds it gone.

## Not built

Replicating large values beside the log would let a small command pass one that is in flight. A follower would then have to withhold its acknowledgement until it has the value, fetch a missing one before it votes, and
collect those of dead leaders. A small command now waits for at most 1.5 MiB of its own group, three times in a round, so we kept the log.

In the leader's profile, `memmove` and clearing memory were together 6% of its time. What remains is one copy each to decode the request, to encode the command and the entry, inside the Raft library, for the disk, and for each follower.

## Transfers

A transfer's chunk had at least one whole value, and its timeout was at most 24 s. Raising the timeout only moves the limit, and delays the choice of another source. Instead, the source now sends a chunk that is too large for the link as
ranges of its encoding. The size of an answer starts at 8 KiB. It quadruples while answers take under 0.25 s, halves while they take 2 s longer than the fastest, and otherwise grows by half.

| Link | 12 MiB in three values, simulated | Before |
| --- | --- | --- |
| 20 kB/s | 638 s | Never |
| 120 kB/s | 110 s | Never |
| 120 kB/s, down for 40 s | 152 s, with 2% of the bytes sent twice | Never |
| 100 MB/s | 10 round trips | |

The first version, with answers of at least 32 KiB, still failed at 20 kB/s: the receiver repeated its request every second, and the duplicates filled the link. Its timeout now follows the last answer's duration.

The second stopped growing at 0.25 s. On a busy machine or with a slow disk every answer takes that long, whatever its size, so it would have stayed at 8 KiB: far slower than before the change.

A timeout used to discard the whole snapshot. A transfer now waits for as long as it has run, up to a minute. That is the rent-or-buy rule: if the source is gone for good, the wait at most doubles the loss.
