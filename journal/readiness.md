# What "ready" means, and what the dashboard counts

`pomona status` said "ready" with every trustee down, because it read only the ledger's state: leaders and leases. So did the
dashboard, and `agent check` only dialed servers. The options below were compared by reasoning; only the chosen ones were built.

## Who probes the trustees

| Option | Verdict |
| --- | --- |
| The command dials them | Their addresses may exist only in the aggregators' configurations, only aggregators may call them, and the operator's workstation is not on a round's network path. |
| Infer it from recent aborts | An idle cluster opens no attempt, and that is when an operator asks. |
| Aggregators probe in the background, and report in lease renewals | Constant traffic of aggregators times trustee processes, and health would enter the replicated log. |
| The ledger asks each lease holder on demand, which asks the trustees | Chosen. It costs nothing while nobody asks, and uses a round's own connections. It also finds a dead aggregator during the 5 s of its lease, and a wrong advertised address. The price is a new connection, from ledger nodes to aggregators. |

The probe is `GetNonce` with a flag, so trustees of the previous release answer it. A current trustee also calls the ledger:
one that cannot read a commit gives nonces, but can reveal nothing. Counting trustees with a live process is not enough,
because a study uses one fixed process of each. The aggregator reports the minimum over all residues of that hash.

Hospitals and researchers may not read `GetStatus`, which has patient counts. `GetReadiness` gives them the causes alone, from
the same code, and caches them for 1 s so that they cannot make a node survey the cluster without bound.

`status --wait` requires every trustee, not a quorum: it answers whether one more server may stop. `--skip-trustees` serves the
deployment whose ledger starts first. Passing silently in that case was the fault.

## Exhausted patients

The threshold was the latest outcome's cost. After the commit that is the charged cost, while the ledger admits by the higher
reserved cost; and without a running study there was no outcome at all. The threshold now comes from each study's
specification, by the function that the ledger uses.

## The forecast with several policies

An outcome has one charged count for all policies. Dividing it over all patients made the forecast of a policy late by the
factor by which its patients were overrepresented in cohorts.

| Option | Verdict |
| --- | --- |
| Count by policy in each reservation | Adds work to the hottest loop and a field to the log, for a page that is rarely open |
| Charge the whole cohort to each policy | Never late, but forecasts exhaustion for a policy that nobody charges. Kept as the fallback. |
| Count the latest charged set, which shards already store for statements | Chosen. No cost in a round, and none with a single policy. |

Separating the withdrawn patients is a second pass over them alone. The scan of a million patients, none withdrawn, takes 3.9 ms
on a loaded 32-core AMD EPYC machine.
