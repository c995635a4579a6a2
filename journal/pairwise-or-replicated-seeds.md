# Pairwise masks or replicated seeds

## Problem

With pairwise masks a client expands about 19 masks, and the aggregator removes one for each survivor and one for each edge to
a dropout. The alternative has no graph: a client draws one seed for each set of f trustees and gives it to all the others, which
has the same collusion threshold. A seed then masks one client alone and can never be revealed, so the trustees expand the masks
and return their sum. It promised cheaper clients, at the price of heavier trustees.

## The variant

`experiments/replicatedseeds.patch` builds the product with that design.

    make build variant VARIANT=replicatedseeds
    bin/pomona-bench run workloads/ceiling.json --trustees 7
    bin/replicatedseeds/pomona-bench run workloads/ceiling.json --trustees 7

| Step | Difference from the product |
| --- | --- |
| Mask | No neighbors and no key fetches. A client adds 4 masks (21 with seven trustees), and seals 3 seeds (15) to each trustee. |
| Prepare | No connectivity check. The package holds the trustee's seeds of every survivor: 48 bytes each (240). |
| Reveal | After the same checks of the commit, a trustee returns one vector: the sum of its assigned masks over all survivors. |
| Unmask | The aggregator divides the seeds among the commit's 2f + 1 signers, and needs every reply. After a failed call or nonzero check coordinates, it divides them again among a subset. |

This is the design's best case, because each mask is expanded once. With 13 trustees the sealed seeds exceed the upload header's limit.

Two conditions of the history checker's check 6 concern the graph, and are replaced. The rest of it and all other checks are unchanged.

| Product | Variant |
| --- | --- |
| A reveal has one share for each survivor and each edge to a dropped client | A reveal has the size of one masked vector, in the history's units of 16 bytes |
| A client whose self mask is revealed keeps a secret edge | Another client is in exactly the same revealed survivor sets, so no combination of mask sums isolates a client |

Three defects were seeded into the variant once. Check 6 caught a seed appended to a reveal, and omitted masks. Check 7 caught a
mask sum that left out one survivor.

### Whole workloads

These ran alternately on one machine, with four trustees unless stated. No run broke checks 1 to 7. CPU times are seconds for the whole run.

| Workload | Design | Generator | Trustees | Aggregators | Overhead p99, s | Passed |
| --- | --- | --- | --- | --- | --- | --- |
| `uneven.json`, machine A, 819c7bd | Pairwise | 921, 925, 925 | 29, 29, 30 | 283, 283, 276 | 1.66, 0.92, 0.98 | 3 of 3 |
| | Replicated | 817, 813, 811 | 55, 56, 56 | 271, 271, 274 | 0.94, 1.22, 0.94 | 3 of 3 |
| 50 of the ceiling's studies, 45 s, 16 cores of a busy machine B, 8cdedd0 | Pairwise | 307, 309, 291 | 8, 8, 8 | 144, 142, 135 | 1.04, 1.09, 0.73 | 1 of 3 |
| | Replicated | 264, 273, 257 | 14, 14, 14 | 135, 139, 131 | 1.23, 0.92, 0.84 | 2 of 3 |
| The same with seven trustees | Pairwise | 280 | 13 | 131 | 0.79 | Yes |
| | Replicated | 271 | 47 | 124 | 1.01 | No: `direct_p99_ms` 104 |
| `ceiling.json`, machine B, 24179a7 | Replicated | 2,606 | 136 | 1,328 | 1.84 | No |

The other failed runs with 50 studies were invalid for their lag. At the full ceiling the variant released all 900 rounds on time, at 2.52 service CPU s
each, with a lag of 2.9 s and a `direct_p99_ms` of 125. [Performance](first-release-figures.md#training-rounds) has the pairwise runs.

### Small runs

On 2 cores of a saturated 32-core machine, `smoke.json` passes with four and with seven trustees, and with each of four trustees
killed in turn after a commit. So does this copy of `ceiling.json`, with its criteria unchanged:

    jq '.core_count = 2 | .duration_s = 60 | .patient_count = 875000 | .direct_transactions[0] = 20 |
        .model_groups[0] += {model_count: 10, cohort_size: 187500, client_count: 125}' workloads/ceiling.json

Its margin is small: the p99 of direct transactions was 98 and 86 ms, against a limit of 100. While the generator still ran them
in its own process, it failed with 135 and 170 ms, and the product with 1,904 ms. Two studies of 2,000 clients overloaded the
2 cores in both designs. Every one of these runs released all its rounds with no violation.

## The protocols alone

The first comparison was a benchmark in `experiments/replicatedseeds`, which the variant replaced; commit 62fdee5 has it. It ran
one round of each model group of a workload in both designs, checked the sums, and scaled the time of each party by the group's
rounds a second.

    GOEXPERIMENT=simd go test ./experiments/replicatedseeds -bench . -benchtime 3x -cpu 1 -workload ../../workloads/ceiling.json

Both ran in one process with cached keys, without the network, which carries the same uploads in both. The replicated side had
its best case: each mask was expanded by exactly one trustee, and the roster checks and signatures, which the pairwise figures
include, were left out. Three runs, each on its own 4-core AMD EPYC virtual machine; ranges, in cores.

| Workload | Trustees | Design | Clients | Trustees | Aggregators | Trustees reveal |
| --- | --- | --- | --- | --- | --- | --- |
| `ceiling.json` | 4 | Pairwise | 2.76–3.77 | 0.24–0.25 | 0.34–0.45 | 0.9 MB/s |
| | | Replicated | 0.43–0.52 | 0.43–0.50 | 0.07–0.09 | 8 MB/s |
| | 7 | Pairwise | 2.45–3.50 | 0.31–0.46 | 0.33–0.51 | 1.6 MB/s |
| | | Replicated | 2.34–3.07 | 2.27–2.78 | 0.08–0.11 | 14 MB/s |
| `uneven.json` | 4 | Pairwise | 0.19–0.25 | 0.024–0.031 | 0.031–0.045 | 0.09 MB/s |
| | | Replicated | 0.034–0.057 | 0.034–0.059 | 0.006–0.012 | 4.4 MB/s |
| | 7 | Pairwise | 0.19–0.29 | 0.059–0.081 | 0.039–0.055 | 0.15 MB/s |
| | | Replicated | 0.17–0.21 | 0.18–0.21 | 0.013–0.016 | 7.8 MB/s |

## Decision

Pairwise masks stay. A client has C(3f + 1, f) replicated seeds: 4 with four trustees, 21 with seven and 120 with ten.

With four trustees the replicated design is the cheaper one. Its whole clients cost 12% less, and we had guessed wrongly that
its service would cost more: the two are about equal. With the seven trustees of a production consortium its clients gain
3%, and the trustees, which hospitals run, cost 3.6 times as much. The whole service then costs 11% more.

It is also worse under faults. A signer that fails costs a second pass over the survivors' masks, and a slow one delays the round.
The pairwise design uses the first f + 1 replies, and only tries another subset of 16-byte shares.

The thresholds are equal for secrecy only. A wrong share changes a whole mask, so the check coordinates detect it. A mask sum can
be wrong in the other coordinates alone, so one trustee can add any vector to the released sum: the aggregator released the third
seeded defect above. Detecting that needs each mask from f + 1 trustees, which doubles the expansions with four and triples them
with seven.

A switch for four-trustee pilots would save 0.25 ms of a client's round, and double the code that secrecy depends on.
