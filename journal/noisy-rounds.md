# Rounds of nearly pure noise

## Problem

A study of 100,000 parameters minimizes the distance to a point, from distance 1. At round 18 its 80,000 patients reach
`max_allowance_share`, and 5 of another policy remain. Without a check it completes round 36 at distance 15.9, and retention
has deleted every good version. Trainers that are all late with a secret sample have the same effect, and the admitted count
then looks normal.

## What to decide from

Only the last option was built. The others were rejected by calculation.

| Option | Result |
| --- | --- |
| The noised count must exceed 2 standard deviations | The count has 8 times a coordinate's noise. The heart study of 20 rounds, which learns, has a count of 3.3 deviations and would fail one round in 10. An empty sum would still pass one in 44. |
| The gradient's norm against the noise's | A converged model's sum has the norm of noise too |
| The charged count alone | Does not see late trainers |
| One limit on the noise's norm over the patient count | It is 8 for 5 patients and 14 parameters, and 17 for an ordinary sample of 256 and 8 million parameters |
| The charged count against a loose absolute limit and a tighter one relative to the study's peak, and a CUSUM test of the noised count | Chosen. A learning rate is tuned to a study's usual noise, so it is a rise in noise that destroys a good model. |

The CUSUM test, from `go test -v ./internal/study/noisecheck`, with simulated counts:

| Study | Count, in deviations | False rejections in a million rounds | Mean empty rounds until rejection | Mean error of the restored version |
| --- | --- | --- | --- | --- |
| Demo | 75 | 0 | 1.00 | 0 |
| Heart, 5 rounds | 6.7 | 2 | 1.02 | 0 |
| Heart, 20 rounds | 3.3 | 12 | 2.33 | 0.12 |
| A sample of 32 | 2.5 | 18 | 3.62 | 0.38 |
| Heart, 100 rounds | 1.5 | 17 | 8.95 | 1.24 |

The delay is why a rejection returns to the version at which the evidence was last zero, and not to the latest.

## What a rejection does

Recording the round as failed would leave the damaged version as the latest. Releasing the last good weights as the round's
version keeps one model for each charge, and makes the latest version the one to download and to resume from.

The opt-out is beside the specification. Inside it, agents and trustees of the first release would refuse the study, and
nobody could change it after a pause.

## After a resume

A rejection resets the evidence. A model tester saw an empty round applied after a resume: that is the first detection's delay again, and the next rejection undoes it.
Keeping the evidence at its limit was tried, in 100,000 simulated resumes each. It was rejected, because it pauses a repaired study with a false reason.

| Count, in deviations | First empty round applied: reset | Kept | Repaired study paused within 20 rounds: reset | Kept |
| --- | --- | --- | --- | --- |
| 6.7 | 2.5% | 0.03% | 0.003% | 0.04% |
| 3.3 | 87% | 4.8% | 0.03% | 5.3% |
| 1.5 | 100% | 23% | 0.03% | 31% |

## On a cluster

The first study was stored by the first release. Both ran with that release's agents and trustees.

| Study | Paused at | Distance | After `study resume` |
| --- | --- | --- | --- |
| 5 patients left | Round 18 | 0.167 | Paused at round 19, at 0.167 |
| Every trainer late in round 4 | Round 4 | 0.344 | Complete, at 0.123 |

The demo reached 90.3%. None of the heart example's 20 studies paused. Mean accuracy of 5 runs, with unseeded noise:

| Scaling, epsilon | First release | With the check |
| --- | --- | --- |
| Fixed, 1 | 0.810 | 0.813 |
| Fixed, 10 | 0.814 | 0.815 |
| Per hospital, 1 | 0.732 (0.698 to 0.748) | 0.717 (0.695 to 0.746) |
| Per hospital, 10 | 0.729 | 0.722 |

## Keeping a late trainer out

| Option | Why not |
| --- | --- |
| Stop joining after a late round | Lateness depends on the secret sample, and the aggregator sees who joins |
| Time the trainer on a second sample of real patients | Taking part would depend on one patient's records, and on those of patients who are denied or withdrawn |
| Time it on synthetic records | Chosen |

The Go library cannot make records for an opaque trainer, so the caller supplies the rehearsal. The question is what to do without one.

| Default | Result |
| --- | --- |
| Time an empty sample | Let in every trainer whose cost is per patient |
| Time disjoint groups of admitted patients, and refuse if all are slow or fail | Broke no program. But near a limit one patient changed the probability of taking part, with no bound, and evaluators and staged calls had no check. |
| The same with a Laplace threshold | Needs hundreds of calls of the trainer for a useful bound, and the socket protocol has no such calls. Not built. |
| Always require a rehearsal or a declared time | Also refuses a client with no patients, or a handful |
| Assume a second for each patient of the largest likely sample, and require one if that does not fit | Chosen. It reads only public values, and `Join` enforces it, so it covers every interface. |

This breaks most programs that sample, with an error that names the call to add. A trainer that declares nothing and needs more
than a second for a patient can still be late, but only with fewer sampled patients than the window has seconds.

At a sampling rate of 1 a late or failing trainer drops out uncharged, so it needs no rehearsal. `AddGradients` is the exception,
because it hides failures. Dropping out when most of its calls fail depended on records, so it requires a rehearsal instead.
