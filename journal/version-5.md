# Version 5

Statistics, bundles, tuning, online growth and several speed changes were written while version 4 was unreleased, and so changed it in place.
Version 4 was then released without them. A comparison of the two found what a node, aggregator or agent of version 4 would meet.

| Change | Without a gate | Now |
| --- | --- | --- |
| A template of prior spend became one entry instead of a set | No shard with prior spend opened | The set stays. Version 5 writes sets of one entry, and reads both, so nothing is migrated. |
| `#kept/` on a closed grant, the tolerance of leases, blobs of 512 MiB | Replicas of both versions diverge, and a replay differs | Gated on the group's version |
| `searched_record_count` in every small transaction, replica sets in a plan | Every node of version 4 exits at the first one | Proposed from cluster version 5 |
| Frames for steal time and catching up | A peer of version 4 drops the connection | Sent from cluster version 5 |
| Uploads of 12 to 15 bits | An agent or relay of version 4 drops out of every round | It is offered 16 bits, and a receiver accepts any wider vector |
| A committed sum in ranges, or below 16 bits | An aggregator of version 4 cannot finish a charged round | It gets the whole sum in 32 bits |
| New fields in a specification of `format_version` 2 | An aggregator of version 4 takes a study that it cannot parse | They are format 3, and only a lease with `has_fifth_version` gets one |
| Models in parts | A restore by version 4, after a rollback, loses them | Parts from version 5 |

- The lease's flag is positive. Version 4's negative one, `lacks_evaluation_sum`, needed a second rule for leases that preceded the upgrade.
- `StageSum` was not restored. An aggregator of version 4 treats its refusal as any failure to stage, and sends the sum with the commit.
- Pinned versions are archived at any cluster version, because version 4 ignores those objects.
- Raising the lowest compatible version to 4 would have deleted some code, but version 4's manual lets hospitals stay on version 3.

The tests that had passed could not see any of this: every stored fixture was of version 3 or earlier. `release-4-killed.zip` now pins each stored value
after a replay, and `release-4-deployment.zip` has everything else that version 4 writes.

## The consortium's load

Three alternating runs of each commit on one 32-core machine, with the production topology. Every run released all 600 rounds on time, with no violation.

| | 53c76b33 | c9948a42 |
| --- | --- | --- |
| Service CPU a round, s | 1.76, 1.62, 1.69 | 1.38, 1.34, 1.47 |
| Overhead p99, s; the limit is 1 | **1.25,** 0.45, 0.46 | 0.41, 0.37, 0.45 |
| Transactions' p99, ms; the limit is 100 | **291,** 80, 77 | 69, 64, 75 |

The failed run was the machine's first, and had the most steal time. Its cause was not examined.
