# Hospitals' own accounts

## The problem

The lifetime bound rested on the ledger alone. `audit verify` checks a chain of records, not balances, and a hospital could
read only one patient at a time. A shard that refunds every hold (the seeded defect `charge_dropped`) would admit a patient
without limit, and no hospital would know.

## What an agent can know

| Fact | Without the operator? |
| --- | --- |
| Whom it used, and the cost at the study's noise multiplier | Yes |
| The least possible cost, if the whole roster survives | Yes, from the context that the trustees check |
| The actual cost, and whether it survived | No. The signed unmasking record has them, but is deleted at release. |
| That a sum was never unmasked | No. Trustees have no disk state, and take the ledger's word for a commit. |
| A patient's policy | Only that it never changes: another hospital's enrollment may have fixed it. |

## What to charge

| Option | Against an operator that lies about outcomes | With an honest ledger |
| --- | --- | --- |
| Every admission at the reserved cost | Sound | Loses the dropout margin (30% by default, 50% with three clients) and every aborted attempt |
| The reported outcome, clamped to the agent's own bounds | Unbounded if it calls unmasked attempts aborted | Exact |
| The same, with refunds capped at one allowance | Bounded | A long series of aborted attempts excludes patients for life |
| A quorum of trustees certifies each abort | Sound | Needs new trustees, and cannot cover an abort after they have signed |

The second is the default, because a defect or a rollback is the likely failure, and excluding patients early is a certain
cost. The first is `strict_account`. Both totals are always kept, so a hospital can switch at any time and the export shows the
gap. The last two were not built.

## Learning the outcome

A call for each client and round would be 2,000 ledger calls a round. Instead the announcement carries the last commit: 283
bytes with 2,000 clients and 4 policies. Cloning and marshaling it took 2.0 µs more for each announcement (2.9 to 4.9 µs), which
is 4 ms for 2,000 separate agents, or 0.3% of a 1.5 s round. That is a microbenchmark, not a cluster measurement. Policies take
one call for each shard in a join that names new patients, and a change of aggregator takes one call for each client.

The property test against an honest ledger found one fault. A query that ran in the background used up the rate limit, so a
join that needed its answer did not wait, and left a patient out. The two kinds of query now have separate limits.

## Storage

Agents with common patients need one account, so several processes write it. Pebble allows one process. The account is one
append-only file under `flock`, rewritten as a snapshot when the changes exceed twice its size. The sync overlaps training.

## Speed

All figures are from a 32-core machine at a load average of 40 to 175, and vary by a factor of two between runs.

| `BenchmarkRound`: 2,000 patients, in an account of | 2,000 | 1M |
| --- | --- | --- |
| Go map, wall time, indexes 200 apart | 0.77 to 0.82 ms | 2.9 to 3.1 ms |
| Radix table with single lookups, the same | 0.63 to 0.76 ms | 3.2 to 3.9 ms |
| Batched lookups and an open lock file, CPU time, indexes spread over 14M | 0.52 to 1.0 ms; 0.20 ms on tmpfs | 1.7 to 2.3 ms |

The last row changed the benchmark too, so it shows no gain by itself. Cache misses take most of the time: the radix table
alone did not remove them, which was the wrong guess. The next step is to keep each study's entries from one round to the next.

`BenchmarkReconcileMillionPatients` runs the whole command on a local cluster, with a token file and an export. Two runs took
7.2 and 9.0 s, each a mean of three.
