# Journal

Each entry is one design decision: the problem, the options with their measurements, what failed, and the choice. An entry
describes the code of its time. The [manual](../docs/README.md) describes the present.

## Starting points

- [The figures of the first release](first-release-figures.md)
- [The runs behind the second release's figures](second-release-runs.md)
- [Runs of version 3](third-release-runs.md)
- [The figures of the third release](third-release-figures.md)
- [What version 5 gates, and why](version-5.md)
- [Runs of version 4](fourth-release-runs.md)
- [Where the time goes, at full size](where-the-time-goes.md)
- [Full-size runs of version 5](full-size-runs.md)
- [The main job through a site's power loss, and its restore](full-size-power-loss.md)
- [Leads that version 3 left open](leads-of-version-3.md)
- [The initial design](initial-design.md)
- [The baseline](baseline.md)
- [Why the first release could not carry 4 MB rounds](data-path-diagnosis.md)

## Privacy

- [One Rényi order per policy, in integer units](privacy-accounting.md)
- [Encoding gradients in 32 bits](integer-encoding.md)
- [An exact discrete Gaussian in a nanosecond](noise-sampler.md)
- [A ceiling on one study or transaction](allowance-ceiling.md)
- [Projects, grants and the pool](projects.md)
- [Showing a depleted cohort](depleted-cohorts.md)
- [Prior spend in later enrollments](later-prior-spend.md)
- [Prior spend as entries with IDs](prior-spend-entries.md)
- [Prior spend of version 1](first-version-prior-spend.md)
- [Merging two tokens of one person](merging-patients.md)
- [Hospitals' own accounts](hospital-accounts.md)
- [A strict account pays only for masked updates](unmasked-holds.md)
- [Assigning each patient to one client](patient-assignment.md)
- [One table for a patient's effect](patient-outcomes.md)
- [Evaluation rounds](evaluation-rounds.md)
- [Rounds of nearly pure noise](noisy-rounds.md)
- [Review of the privacy and cryptographic code](privacy-review.md)

## Secure aggregation

- [What the trustees sign and keep](trustee-protocol.md)
- [The masking graph and its check](masking-graph.md)
- [The field of the Shamir shares](shamir-field.md)
- [Pairwise masks or replicated seeds](pairwise-or-replicated-seeds.md)
- [Key-homomorphic masks](key-homomorphic-masks.md)

## The ledger

- [The escrow protocol](escrow-protocol.md)
- [Direct transactions in two commits](two-commit-transactions.md)
- [Patient set deltas](patient-set-deltas.md)
- [Reaching a leader while nodes fail](ledger-routing.md)
- [What a ledger node keeps outside Raft](ledger-node-state.md)
- [The ledger's speed](ledger-speed.md)
- [The ledger's batches and codecs](ledger-batches.md)
- [What a round costs the ledger](ledger-round-cost.md)
- [Large rounds on the ledger: passes, pauses and memory](large-rounds.md)
- [The ledger's small calls](small-calls.md)
- [The ledger's profile under the consortium's load](ledger-profile.md)
- [One profile of the whole service, and paired processes](whole-system-profile.md)
- [Adding decision groups to a running ledger](added-decision-groups.md)
- [The tail latency of direct transactions](tail-latency.md)
- [Where slow transactions wait](transaction-tails.md)
- [Small transactions in batches, and in three commits](transaction-batches.md)

## Replication and storage

- [Replication: a deterministic core, an in-memory log, and snapshots outside Raft](replication-core.md)
- [Recovery on every start](replica-recovery.md)
- [Absent voters, and what no rule can recover](absent-voters.md)
- [Replacing a dead node, and storing excuses](dead-node-replacement.md)
- [Moving replicas between nodes](replica-placement.md)
- [Replica sets, and 5, 10 and 20 machines](replica-sets.md)
- [Writing each byte once](storage-engine.md)
- [What grew during the soak](soak-growth.md)
- [What grows in memory under the consortium's load](memory-growth.md)
- [One loop for all of a node's groups](node-loop.md)
- [Leaders that share a node](gathered-leaders.md)
- [Sending only to the followers that a quorum needs](prompt-followers.md)
- [Failover, and one measure of a leader](leader-latency.md)
- [Comparing replicas](replica-comparison.md)
- [Cluster versions](cluster-versions.md)
- [Masked sums and models: in the log or in a blob store](log-or-blob-store.md)
- [Small commands behind large writes](large-entries.md)
- [One window for a node's large commands](node-window.md)
- [Large values off the critical path](large-value-transfers.md)
- [Giving the space of `values.dat` back](value-store-space.md)
- [Review of storage and replication](storage-review.md)

## The archive and restores

- [Backup and restore](backup-and-restore.md), the design of versions 2 and 3
- [Writing the archive](archive-writer.md)
- [Restore by replay](restore-by-replay.md)
- [What a failed read of the archive means, and where its log ends](archive-read-results.md)
- [What version 4 added to the cost of a round](archive-cost.md)
- [Changing the archive's locations](location-changes.md)
- [A model of the archive's waits and the fence](archive-model.md)
- [One ledger: its ID is in the manifest, and callers keep nothing](one-ledger.md)

## Overload and networks

- [Overload at the ledger](overload.md)
- [Rounds on disks that are too slow](slow-disks.md)
- [Retries while a group is down](retry-throttle.md)
- [Bounding connections, memory and warnings at every server](server-limits.md)
- [Shares of shared limits](shared-limits.md)
- [Noticing a connection that the network has dropped](silent-connections.md)

## Rounds

- [Ending a round without its silent clients](round-time.md)
- [Scheduling rounds, and moving them between aggregators](round-scheduling.md)
- [Leases for many aggregators and many decision groups](aggregator-leases.md)
- [Noticing that an aggregator has exited](aggregator-failover.md)
- [Three sites on one machine](three-sites.md)
- [Failover at peak](failover-at-peak.md)
- [The cost of a round at the ceiling](aggregator-speed.md)
- [The 4 MB values of a round](round-data-path.md)
- [What a 4 MB transfer costs](vector-transfers.md)
- [Uploads in 16 bits](rounded-uploads.md)
- [Models as quantized steps](model-steps.md)
- [Models of 33 million parameters](large-models.md)
- [Costs that grew with the hospitals and the population](many-hospitals.md)
- [A round's CPU time outside the ledger](round-cpu.md)
- [Receiving uploads](upload-buffers.md)
- [The cost of a client's two requests](request-cost.md)
- [Relays](relays.md)
- [Driving and checking a cluster from many machines](scale-out.md)

## Agents

- [The agent and its library](agent-library.md)
- [The daemon's socket and approvals](agent-daemon.md)
- [One deadline, and a send time that is fixed before training](fixed-send-time.md)
- [A load time that is fixed before the table is read](fixed-load-time.md)
- [What a separate agent costs the service](separate-agents.md)
- [A client's CPU time in one round](client-cpu.md)
- [Vector kernels](vector-kernels.md)
- [Bundles, and approvals in advance](bundles-and-standing-approvals.md)
- [A hospital's runner: one fork server, and a sandbox for each study](hospital-runner.md)
- [Importing token files](token-file-import.md)
- [An import declares its columns](declared-columns.md)

## A researcher's project

- [Statistics rounds](statistics-rounds.md)
- [Settings that change without a new approval](study-tuning.md)
- [A Python client and a simulation, without a second implementation](notebook-client.md)
- [A calibrated regression for 1/150 of an allowance](whitened-regression.md)

## Python

- [One declared function of a patient, instead of guesses](python-explicit-contract.md)
- [Making the Python trainer fast without coupling patients](python-trainer.md)
- [Deciding before joining, without reading one patient](python-preflight.md)
- [Where Python's gradients are clipped](python-clipping.md)
- [Clipping a linear layer without its per-patient gradients](python-linear-gradients.md)
- [The overhead of convolutions and of padding](python-convolutions-and-padding.md)

## Audit and operations

- [The audit log](audit-log.md)
- [Sealed history](sealed-history.md)
- [The access log, and salted digests](access-log-and-salts.md)
- [Patient statements](patient-statements.md)
- [Identity and transport](identity.md)
- [Changing the manifest while rounds go on](identity-rotation.md)
- [Watching a cluster without slowing it](operations.md)
- [Directories, files and labels that are not ours](operator-environment.md)
- [What "ready" means, and what the dashboard counts](readiness.md)
- [The dashboard's projects, stalls and study pages](dashboard-projects.md)
- [Sizing the demo](demo-sizing.md)

## Verification

- [Simulating the ledger](ledger-simulation.md)
- [An independent check of the promises](independent-check.md)
- [Checking the restore against the lost disks](disaster-check.md)
- [Site faults on the combined version 4](site-faults.md)
- [Failures known from similar systems](known-failures.md)
- [The caveats of the second release](caveats.md)
- [Injecting faults from outside](fault-injection.md)
- [What the benchmark records, and how it stays small](benchmark-history.md)
- [Missing evidence in the benchmark](benchmark-evidence.md)
- [The checker's speed](checker-speed.md)
- [Why the generator collapsed at the ceiling](generator-overload.md)
- [Measuring overload](overload-benchmark.md)
- [Why the replication tests stall on a busy host](race-detector-stalls.md)
- [What the fixes after the speed work cost](cost-of-the-later-fixes.md)
- [Which loosened tests are strict again](strictness-of-the-tests.md)

## Bugs

Each `bugs/*.md` is one bug: who found it, how it showed, its cause, its fix and its test. Two redesigns fixed several at once:

- [One function for prior spend](prior-spend-function.md)
- [A plain loop, and batches from a trace](python-traced-batches.md)
