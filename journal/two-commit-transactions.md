# Direct transactions in two commits

## Problem

A direct transaction took four Raft commits in sequence: Open, Reserve, Admit and Commit. A caller that runs one transaction at a
time is bound by that chain. Twelve such callers got 301 transactions a second, and 1,700 from an unreplicated PostgreSQL.

Any shorter chain must keep four rules. The decision group records the admitted set before the caller sees it, which the access
log needs too. A repeated reservation returns the first answer. A commit is checked against the holds. Every hold gets a decision.

## Options

| Option | Commits | Outcome |
| --- | --- | --- |
| Reserve first, and open lazily with the commit | 2 | Rejected on paper. The caller sees a set that the group has not recorded, and a retry that reaches other shards gets another answer. |
| Reserve first, then Open and Admit in one command | 3 | Sound, but one more than needed. |
| Open and Reserve in parallel, with holds named by key and epoch | 2 | Not built. Each shard needs a clock and a loop that asks about old holds, and remembers decided keys instead of dense numbers. |
| Open and Reserve in parallel, under sequence numbers granted in advance | 2 | Chosen. |

A grant is the epoch and the record in one. Its numbers are undecided, so they hold the floor; its expiry is an ordinary
decision in each shard's queue, with a bitmap of the unused numbers. Shards still have no clock and ask nobody.

Open records the presumption that every patient is admitted, like a staging record in CockroachDB's parallel commits. Three
consequences were not obvious at first:

- **Only the presuming coordinator may leave a shard out.** Another cannot know whether the caller has seen the presumed set. If
  it dropped a silent shard, the caller would use patients who are never charged. The cost: if the coordinator crashes before its
  report, and a shard is down too, that transaction cannot commit until the shard returns.
- **A retry competes with itself.** It reserves under a second number before it learns that the key exists, and can take the
  patient's last allowance from its own first try. So a shard keeps one hold for each key.
- **Grants must follow demand.** An expired grant costs a command on every shard, and a gap that the access log's listing scans. A
  node asks for about two seconds' worth, and for none below two transactions a second.

## Cases

| Case | What happens |
| --- | --- |
| A patient is denied, or a shard is late | The node retracts the presumption with an Admit before it answers: three commits |
| The node has no grant, because it coordinates under two transactions a second for the group; or a shard is down | Four commits |
| A commit, retry or `GetTransaction` reaches another node before the confirmation | That node asks the shards, which repeat their first answers. It may leave none out, so the call is `UNAVAILABLE` while one is down. |
| The Open is lost | The grant expires after 10 s, and the group aborts its unused numbers on every shard |
| A retry reserves under a second number | The group aborts that number. A shard keeps one hold for each key, so a retry never competes with its first try. |

## Measurements

`pomona-bench ledger --job hot-keys --duration 6s`, three replicas, on 32 cores that other work held at a load average of 80 to 240.
Throughput is therefore a fraction of an idle machine's, and only neighbouring runs compare. Every run passed its balance check.
`experiments/fourcommits.patch` is the left column.

| Callers, clients | Four commits: per second; p50; service CPU each | Two commits |
| --- | --- | --- |
| 12, 12 | 466; 23.5 ms; 6.0 ms | 909; 11.5 ms; 4.3 ms |
| | 816; 13.5 ms; 5.2 ms | 984; 11.0 ms; 4.8 ms |
| | 473; 23.0 ms; 7.5 ms | 602; 18.0 ms; 5.6 ms |
| 512, 60 (one pair) | 3,439; 138 ms; 1.33 ms | 4,687; 99 ms; 1.00 ms |

## Checking it

The Spin model grew from 1,535,491 to 1,783,857 states, and fails for each of six new defects. The simulation used to have its own
copy of the coordinator, in callbacks. It now runs `coordinator.Protocol` itself: that type blocks in one method only, so each call
is a coroutine (`iter.Pull`) that simulation events resume, and a seed still determines the run. At first only 265 of 3,991
reported presumptions were confirmed, because the simulated allowances are nearly spent; half of the transactions now name only patients
with allowance left. The simulation reports all eight new seeded defects, the slowest at seed 38.

## The path around the protocol

**Calls between nodes.** With 2,000 transactions a second on five replicas and 16 shards, a batch for each group held few calls, and
each batch was an RPC. The senders' goroutines alone took 10% of the ledger's CPU. Small calls now travel as datagrams on the
replication connection, with no goroutine on either side. Datagrams can be lost, and resending on a timeout is what makes an
overload collapse, so a caller asks which of its calls the leader is not running. The ledger took 7.35 cores before and 6.51 after,
in one run each at load averages of 62 and 180, which is too noisy to call a measurement of the gain.

**A patient's holds.** A budget read followed a pointer for each hold of the shard. It now scans an array of 256-bit filters
(`BenchmarkGetBalance`, 1,000 holds, three alternating runs):

| Patients in a hold | Before | After |
| --- | --- | --- |
| 1 or 2 | 44 to 59 µs | 10 to 13 µs |
| 1 to 50 | 104 to 116 µs | 22 to 27 µs |

**No measurable gain.** Building subject keys on the stack cut a decision group's allocations from 95 to 80 a transaction, and
not its time. Two changes were built and not kept: followers that apply once a tick (1.04 ms of CPU a transaction against 1.00), and
on top of that, datagrams that wait for the replication loop's next flush (4.02 cores against 4.04 with neither, in runs that both
failed their latency criteria). A starved process batches by itself, so
both may still gain on an idle machine.

**What remains** at 2,000 a second is flat: system calls 19%, scheduling 11%, the replication loop 15%, and the state machines 20%.
The last is about 110 µs for each transaction on each replica, of which the decision group takes 60; alone in a loop it takes 20 to 30.

## Under the workloads

One run each of db60594, without and with the patch, on a 32-core machine whose host was busy at times.

| | Commits | Steal, CPU s | Transactions' p99 | Ledger CPU a round | Verdict |
| --- | --- | --- | --- | --- | --- |
| `uneven.json --duration 30` | Two | 1 | 119 ms | 0.453 s | Passed |
| | Four | 7 | 169 ms | 0.448 s | Passed |
| `consortium.json --duration 35` | Two | 19 | 116 ms | 2.40 s | Failed that p99 |
| | Four | 339 | 1,001 ms | 2.58 s | Invalid for lag |

The first pair has equal CPU and favors two commits. The steal makes the second say nothing.
