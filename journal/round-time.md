# Ending a round without its silent clients

## Problem

A [full-size round](full-size-runs.md) took 18.4 s against a limit of 7.0. Every client had the model after 0.09 s, and the last upload reached its relay after 9.26 s. But about 25 of 2,000 clients never join
and 50 go silent afterwards, so joining always lasted its 3 s and uploads their 18 s. That also left too little of a 30 s slot for a retry, and set the pace of every study without a period.

Two conditions bound any change. Timing must reveal nothing about a patient, and a client that is counted with the full wait should still be counted.

## The rule

An agent [fixes its send time before training](fixed-send-time.md), from public values. Its join now declares the latest such time, as a delay from the admission.
The aggregator closes once every missing client is 1.25 s past its time and has no upload in progress.

That alone would drop clients that are counted today. Each of these has one answer:

| A client is late because | Answer |
| --- | --- |
| Its download, its neighbors' keys, its account's sync or its sealing is slow; it has `SendImmediately` and overruns; or its upload failed and is being repeated | It **postpones**, with one small call, and is awaited until the deadline as before |
| Its link is congested, so the postponement would be late too | It adds twice its last upload's duration to what it declares |
| The admission was slow to arrive | It sees that from the two deadlines that it was sent, and counts its time from earlier |
| Its vector is in a relay's sum, or its relay has failed | Only the relay's report makes a relayed client overdue. A silent relay leaves the full wait. |
| It has repeated its join | The server counts from each response |
| The server was paused, and has not read the request | A timer fires five times in the grace period, and starts that again if it is late |
| Its trainer stalls for several short rounds | It declares nothing in the attempt right after a dropout, and does not count a failure there |
| A network fault has silenced many | Uploads close early only without one client or a tenth, and only if the round passes. After one refusal the attempt waits for all. Otherwise the first clients to recover would reach the threshold, and exclude the rest. |
| It has an earlier release | It declares nothing |

Evaluations and statistics declare nothing, because no later round would count the client. [An evaluation also waits for a client that an earlier round has omitted](bugs/early-close-drops-hospital-from-evaluation.md).

**What remains:** a client whose process or network is silent from before its send time until 1.25 s after its declared time, and returns before the deadline. It was counted, and now misses that round, uncharged.
No rule that ends the wait can avoid that, because until it returns it is the same as a client that has crashed. The 1.25 s cover the pause of 1 s that the training time already tolerates, and a round trip.

## What the service learns

- **The declared time** is a function of the study, the hospital's declaration, the count of late dropouts, and the last upload's duration in steps of 250 ms. Arrivals showed the first three already.
  It is the upper end of the random range, and not the draw. With the exact planned time, the service could measure a delay of milliseconds that an unfinished patient's call causes.
- **A postponement** is sent before the trainer starts, or after the latest send time by a client that will upload. A dropout is decided at the training deadline, which is earlier, so it is silent, whenever and
  why its trainer failed, except when it [raises the default training time](#an-independent-check). Otherwise only a program that runs the stages itself, and abandons an update that it could still upload, postpones and then drops out. A slow download first postponed from its timer, which would have fired during training, and so shown whether the trainer had failed by then.

## An independent check

A model tester who had not written the change broke both conditions in its first form. Each find ran on real processes, beside the code before the change.

| Find | Cause | Change |
| --- | --- | --- |
| One stall of 15 s made `Run` leave the study for good, where it had cost one round | The limit of five failed attempts relied on each lasting `upload_timeout`, and now meant 13 s. A stall of 8 s also raised the default training time twice. | The attempt after a dropout declares nothing, and its failure is not counted. Always postponing after a dropout would give up the gain for every late trainer. `TestDropoutCountsOnceInEachUploadTimeout` |
| A client that repeated its join after 3 s was dropped in 3 of 3 rounds | The server counted from the admission, and the client from the response | The server counts from each response. A join that it never answers leaves the full wait. `TestClientIsOverdueOnlyWhileSilent` |
| A pause of the aggregator that ended within 156 ms after a due time dropped a client in 7 of 12 rounds | Only the last timer's lateness was checked | Five checks. `TestPauseOfTheServerRepeatsTheGracePeriod` |
| On a link where a sum takes half the window, a pause of 1 s dropped a client in 2 of 3 tries | The relay forwarded without it, and no second sum could arrive | It forwards early only if that sum can arrive before the margin begins. Requiring twice the margin instead delayed 17% of the full-size rounds by 1 to 6 s, each for one relay whose last sum had been slow. `TestSumOmitsAnOverdueClientOnlyIfASecondSumFits` |
| On one processor, an early postponement arrived after 1 ms without a slow patient, and after 11 ms with one | It was only started before the trainer | Training starts after its answer, or after an eighth of the time left. `TestPostponementEndsBeforeTrainingStarts` |

A new delay of 1.5 s on a link also drops a client, once, which is the case that remains. Pauses of 1 s, resets, slow syncs, links of 1 Mbit/s, the relays' faults and version 4's agents, relays and aggregators lost nobody.

Our first answer to the stall was the whole window as the training time of the next attempt. A second model tester showed that this moved the upload so late that a slow link missed that round too, and that an outage
of 54 s still ended the participation, against 72 s before. With the present rule it then showed that a trainer of 10.5 s with the default training time missed four rounds instead of two. So a dropout that raises the default
postpones, at most twice for each start of the program. That shows that the trainer was late, as the next declaration does. No tester has seen this last change; the finds' scripts pass.

One cost stays. In a study without a period, a stall of a trainer with a declared time can span the next attempt, and so miss two rounds instead of one.
With a declared 1 s, a stall of 2 s cost one round, and stalls of 6 and 15 s two. The second round could include the client only by starting its training when the stalled call ends,
which would reveal that call's duration, or by the longer time that was rejected above.

The last find also showed an older leak of the same kind, in [the call that follows the lease](bugs/trainer-delays-calls-on-one-processor.md).

## Options

| Option | Verdict |
| --- | --- |
| Heartbeats while training | They would stop when a trainer fails, and their jitter follows the trainer's load. They also cost about 6,000 calls a round. |
| A renewal with a new time, instead of one postponement | It saves time only if a client is late and then also goes silent. One state is simpler. |
| The aggregator times relayed clients itself | A relay that dies with vectors in its sum takes 1.5 s to detect, and all of its clients would be dropped. |
| The relay holds its sum for the whole grace period | Its transfer, 0.8 s if all relays send together, would follow the wait instead of overlapping it. It forwards after 0.5 s. |
| A report when the relay's last client has arrived | The aggregator's share of the grace period would follow the last upload. Each client is reported by itself. |
| A grace period of 0.75 s | It gains 0.5 s, and drops a client after a pause of 0.6 s or two lost packets. |
| Shorter timeouts, or closing at 95% | [Rejected before](where-the-time-goes.md#the-main-job-at-full-size) |

## Results

| A round's median, s; mean survivors | Before | Sending at once | The agents' default sending |
| --- | --- | --- | --- |
| 20 studies of 400 clients and 20,000 parameters on a shared machine, one run each, directly and through relays | Not run | 10.4; 385.4 | 11.6; 385.4 |
| `consortium.json`, the valid runs of three, against 53c76b33 | 18.1; 61.65 | 9.2; 61.65 | 10.5; 61.65 |
| [Full size](full-size-runs.md#the-main-job-after), one run each, on different machines | 18.4; 1,925 | 11.2; 1,924.8 | No valid run |

No valid run omitted a client. The first row's runs through relays **failed** the transactions' limit, and [so did several](../docs/performance.md#the-consortium) of the second. The gain is this change's own, because no other touches the wait.
The benchmark's clients now declare a time, which is the harness's part of it: without a declaration, `SendImmediately` keeps the full wait. The report's overhead leaves the grace period out, so read it beside the round's time.

In that series 53c76b33's first run had 32% steal time, was invalid, and reported 19,538 violations. We saw only the first, which was the generator's own failure to send in time.
A further run of the final code with fixed send times, on a shared machine with 15% steal time, was invalid too, and released 293 of 600 rounds. In a [valid run that failed](whole-system-profile.md#huge-pages) the overhead's limit,
the upload stage of the 40 slow rounds that we read lasted at most 7.5 s, as declared. Their time went to the ledger's stages.

## What stands in the way

The full-size round is 1.6 times its limit, against a goal of 1.5. Joining takes 3.0 s, although every client that will join has the model after 0.07 s, and the grace period and the declared time for sealing add 1.5 s.

A client that has not joined has declared nothing, and one that joins at second 2.9 is counted today. Two designs would hide that wait, and neither is built:

- **Admit in two waves.** The first clients train while joining stays open, and get the roster only for sealing. It needs a second reservation in one attempt, and would give shared patients to the early hospitals.
- **Close early, and restart the attempt if a client comes late.** A hospital whose lookups are slow would double every reservation and every training.
