# The initial design

## Problem

The service must run budget-gated rounds while the whole consortium trains. We chose one measure: patients in on-time rounds for
each CPU second of the service, with 99% of eligible patients admitted and a bounded p99 overhead, also during failures.

| | The consortium | Ten times that |
| --- | --- | --- |
| Patients; hospitals | 14M; 60 | 140M; 600 |
| Studies, each with a round every 30 s | 150 | 1,500 |
| Clients in a round | 2,000 | Up to 20,000 |
| Charges a second | 15M | 150M |

The consortium's clients upload 10,000 vectors a second: 4 GB/s at 100,000 parameters, and 40 GB/s at 4 MB. A patient in all 150 studies
spends epsilon 8 in about 15 days, even at a noise multiplier of 2,000. So exhausted patients are the steady state, and a denial had
to be an ordinary answer that fails no round.

## What was measured before the product existed

Each link leads to the later measurements of the product itself.

| Question | Options and evidence | Chosen |
| --- | --- | --- |
| [A replica with an empty or old disk](replica-recovery.md) | Of 2,000 simulated seeds on etcd's Raft, 1,961 failed without recovery, 261 when recovery awaited all voters but one, and none when it awaited all. That simulation had no snapshots or membership changes. | Recovery from all voters at every start |
| [Revealing masks](trustee-protocol.md) | With only a Shamir threshold, an operator that showed each trustee other survivors unmasked a client in 20 of 20 trials. | A quorum's signatures on one survivor set |
| [The masking graph](masking-graph.md) | In simulation, degree 16 sufficed for equal hospitals. With a fifth of the clients in one hospital and high dropout, it took 32. | A degree derived from the roster |
| [Exact noise](noise-sampler.md) | The sampler of Canonne, Kamath and Steinke took 110 to 160 ns a sample, and an integer ziggurat 4 to 8 ns from σ = 256 up. | The ziggurat as a start, and the former as the tests' reference |
| [The privacy filter](privacy-accounting.md) | Admitting a patient while any of several Rényi orders fits doubles δ in an adaptive example of two steps. | One order for life |
| [Vectors' transport](identity.md) | HTTP/1.1 had 3.5 times the throughput of HTTP/2. | HTTP/1.1 bodies, beside Connect for control |
| [Model versions](../docs/researcher/study-files.md#keys) | Keeping every 4 MB version would add 1.7 TB a day, by calculation. | A retention count for each study |

The design had no admission control and no versioning of log commands. The [diagnosis of the first release](data-path-diagnosis.md)
shows what the first omission cost.
