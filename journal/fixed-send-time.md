# One deadline, and a send time that is fixed before training

Figures are from a 32-core virtual machine that seven other builds shared, with a load average between 40 and 200.

## Problem

The charge covers the noised sum. It does not cover when a client uploads, whether it uploads, or what one patient does to the others'
presence in the sum. Version 3 fixed the send time only with a secret sample, and otherwise predicted: a rehearsal measured the trainer, each
call got an equal share of the window as its timeout, and stall rules decided when to keep joining.

- At a sampling rate of 1, a patient who took 200 ms moved the upload by 200 ms.
- A call's share was 5 ms with 50,000 patients. So a short pause, or a second study on the same processor, omitted charged patients.
- Four abandoned calls were allowed for. More made other patients late.
- Each repair of a prediction needed another one: for more patients than were rehearsed, for no patients, for the setup. Five known issues remained.

## The rules

Let T be the training time, which starts once the client has its admission and the model.

1. The deadline is at T, and the upload leaves at a random time between 1.15 T and 1.31 T. Sealing starts at the deadline, not when the trainer
   returns: a large model's sealing can outlast the gap, and the arrival would then follow the trainer again.
2. The trainer gets every admitted patient. The agent clips and adds an unsampled patient too, into a second sum that it discards, so that its own work
   does not depend on the coins either. That costs a second accumulator, 8 bytes for each parameter.
3. At the deadline, the update is uploaded if no patient is unfinished, or if exactly one is and all others finished by T/2. Otherwise the client drops out.

A patient is finished once the trainer has reported a result or a failure for them. The rule needs two counters and the time of the last report, so it has no
timer but the deadline, and `progress.checkDeadline` serves Go and the socket alike.

## The argument for rule 3

Fix a round, the client's other patients and all coins. Compare two runs that differ only in the records of patient A. Assume that a finished
patient's result depends only on their own records, as the guarantee already does. Assume nothing about timing: A may hold a lock, a connection or the
processor for any time. The service sees one of these in each run:

| Outcome | Condition | The sum |
| --- | --- | --- |
| Complete | Nobody is unfinished at T | Has every sampled patient |
| Lacks X | Only X is unfinished at T, and all others finished by T/2 | Has every sampled patient but X |
| Dropout | Anything else | None, and no charge |

**Both runs upload.** The arrival has the same distribution, by rule 1. Each sum is the complete one less at most one patient.

- If that patient is A or nobody in each run, the sums differ only in A's term, which is present or zero. That is the mechanism that the charge covers.
  An unfinished A counts as failed in the noised count of failures, which `docs/privacy-officer/privacy.md` already includes.
- Otherwise one run lacks some B other than A. In that run every other call, A's included, had returned by T/2, and B's had not by T. So B had at least T/2 in which
  this trainer did nothing else, and that was not enough. A's lateness is not the cause, because A was not late. A can still have decided it, by delaying the start
  of a B who alone needs between T/2 and T. The sums then differ in A's term and in at most one other from each run, never in a number that A chooses.

**Only one run uploads.** No charge covers this. In the other run two patients were unfinished, or one was and another finished after T/2. So either A blocked
another patient, or some other patient was unfinished or finished in the second half for reasons of their own. A hospital whose round takes T/3, and
whose calls do not block each other, is in neither case for any records of A: A finishes or is the one who counts as zero.

**Coins.** Without `SkipUnsampled`, the trainer's work is the same for all coins, so the row of the table is independent of them, and amplification holds
within each row. A batch trainer receives the coins, and must only multiply by them. With `SkipUnsampled` the row depends on the coins, so a dropout is replaced
by an upload of noise. The service then sees no difference, but the case "only one run uploads" becomes "one sum is empty", which is no better covered.

**Later rounds.** An upload that lacks A must not be followed by a late or missing join. `Run` does not wait for an abandoned call, and the daemon joins without waiting
for the program's request. The next round's call for A waits for the abandoned one in its own worker, so A is again the only unfinished patient. A sequential loop of the
user's own has no such isolation: A blocks whoever follows.

**Failures.** Until its first upload, a client also drops out if all of several patients fail, which replaces the rehearsal's check for a broken trainer. A decides that only if everybody else has failed.

### Why one unfinished patient, and not any number behind the margin

The first design let all unfinished patients count as zero if the finished ones had finished by T/2. It is wrong. A takes the only database connection when
15 other workers are on their last patients, and keeps it. Everybody else finished early, 16 are unfinished, and A has moved the sum by 16 clip norms, which costs 256
charges. A pause of the process at that moment looks the same, and so does a Python batch with one blocking member. The agent cannot tell two patients who block
independently from one who blocks the other. `TestPatientWhoBlocksOthersOmitsOnlyThemself` has this case.

The price is that a hospital with two patients who always block drops out of every round, and is told so. For the same reason a call that returns
`context.DeadlineExceeded` is unfinished and not failed: the user's own timeout would otherwise bring back the timers for each call.

## What no design can fix

An agent that has no complete sum by some time can upload a partial one, upload noise, wait, or stay away. The first two change the sum by many patients, and the
last two are visible. If the trainer's duration depends on A at all, some duration of the others puts A at the boundary. Only a bound on each patient's time that is
enforced in isolation removes that, and the agent cannot enforce one on the user's code, its database or its machine. So the threat model states one limit: the failure or
lateness of a whole trainer is visible. Two former known issues are instances of it.

- **A long stall is visible without noise.** Hiding it forever means charging the patients forever for noise. By default a stall is now a dropout, and costs no allowance.
  With `SkipUnsampled` it costs at most five rounds, by the same count of consecutive failures, so the stall rules are gone.
- **Leaving reveals that the trainer caused the dropouts.** An agent could stay, and drop out forever. That makes each round of the study last the whole window, and the
  hospital would end the program anyway, which is as visible. Leaving after any five dropouts would end every program in a network outage. A longer default training time
  reveals the same one bit.

## An independent check

A model tester who had not written the rules checked the argument against the code. **Verdict: the case analysis of rule 3 is right for a fixed T and fixed weights.
The argument assumed that both are given, but the service chooses them, and that gave it two ways to read a record without noise.** Both are narrowed below.

What holds:

- `checkDeadline` is the table above, and both Go and the socket reach it through `endTraining`. A result after the deadline is refused under the same mutex.
- The upload's size is fixed by the roster. The send time is drawn before the trainer starts. A relay sees the same arrival as an aggregator, and its fallback times depend on no record.
- No call can add an unsampled patient. `AddGradient` selects the sum by the coin, and `AddClippedSum` is refused with a secret sample, so a version 3 loop over `GetSampledPatients` is
  right or gets an error. Only `AddClippedBatch` trusts its caller, as it must for clipping.
- Evaluation rounds use the same code at a rate of 1, so `SkipUnsampled` does nothing there.
- On a local cluster with T = 0.6 s, the upload was confirmed 737 ms after the start without a slow patient and 730 ms with one of 200 ms. At a rate of 0.1 it was 734 and 736 ms (20 rounds each, standard error 6 ms).
- Three studies of a Go program on one processor each had a patient who never returned, one of them computing. All 12 sums lacked only that patient. Version 3 programs shared those rounds, and
  the same loop over `GetSampledPatients` added about a tenth of its patients at a rate of 0.1 with either library.
- A strict account's agent was stopped for 1 s in six rounds, beside hospitals with relays, and lost no patient. Its two dropouts cost nothing in the ledger or in the account.

What did not:

| Gap | Effect | Change |
| --- | --- | --- |
| The aggregator sets the upload deadline, and so T | With a round of 1 s and a declared 3 s, any T from 1 to 2 s made the dropout show whether one patient was slow. The attempts were free, and did not count as failures. | A [minimum time](bugs/agent-shortened-time-measures-patient.md), checked before training |
| The weights decide which results are finite | Weights that overflow unless a patient has some property made the dropout show whether any admitted patient has it, in every attempt | [Only errors count](bugs/agent-dropout-reveals-finite-result.md), and only before the first upload |
| Only `context.DeadlineExceeded` was lateness | A read deadline, or an ignored error of `AddGradients`, omitted 99 of 100 charged patients | [Both drop out](bugs/agent-timeouts-omit-patients.md) |
| An evaluation had the default of 2 s | A slower hospital was missing from the study's only evaluation | [It gets the whole window](bugs/agent-evaluation-omits-slow-hospital.md) |

What remains, and is in the threat model:

- Before a program's first upload, weights that make the user's code raise an error still decide a dropout. That is at most five attempts for each start of the program. Deleting
  the check would close it, and would charge every broken trainer for three rounds.
- The minimum time is at most 40% of the shortest window, or an honest but slow reservation would make every client drop out. A round that needs over a fifth of that window can be pushed into the second half.
- A trainer that returns nil has skipped its other patients "on purpose". If it did so by its own timer, rule 3 does not protect them. The same holds for an error that is a timeout and does not say so, and for
  a program of the socket's first version, which has a timer for each call.
- The gap before the send time does not grow with the model. An abandoned call that keeps the only processor busy slows sealing, which shows once sealing outlasts the gap.
  With three neighbors, sealing 8 million parameters took 130 to 160 ms alone and up to 270 ms beside such a call, against a default gap of at least 300 ms. A larger roster or a shorter T can exceed it.

## The default training time

| Option | A small study with default timeouts | A trainer that needs a minute |
| --- | --- | --- |
| The whole window | 13.5 to 15.3 s for each round | Works |
| Require a declaration | As declared | Every existing program breaks |
| A constant, or a constant for each patient | About 2.5 s | Drops out until it declares |
| 2 s, times 4 after each dropout | About 2.5 s | Loses three attempts, each as long as `upload_timeout`, and passes near its deadline on the way |
| 2 s, then a third of the window, then all of it | 2.3 to 2.6 s | Loses at most two attempts. **Chosen.** |
| The measured duration of earlier rounds | Short | Publishes a function of the records |

The steps follow only dropouts, which the service has seen. The middle step keeps one hiccup from making every later round five times as long. 2 s is the least at which a
pause of 1 s cannot by itself fill the second half. A sampled study keeps the whole window, as in version 3, because its trainer now does up to 1/q times the work. So does an evaluation, which has no later round in which to recover.

Version 3 ended a round at a rate of 1 as soon as everybody had trained, so the default costs a small study over 2 s for each round. Declaring 0.3 s reduces that to 0.4 s.

## The switches

`SkipUnsampled` divides the work by 1/q, and is off because it turns an uncharged dropout into charged noise. `SendImmediately` saves the rest of T, and is only for synthetic
patients. The benchmark sets it, so its load is that of version 3.

`GetSampledPatients` could have stayed the true sample. A loop over it would then skip the unsampled patients without having said so, and its dropouts would reveal the coins. We
considered marking an update whose sample was read, and treating it as skipping; then a line that only logs the sample's size changes who is charged. Instead the trainer gets
the patients to compute, and an old loop becomes safe unchanged. `AddClippedSum` cannot be weighted afterwards, so it is refused with a secret sample.

We first ignored `training_seconds` of the socket's first version, because it was a measurement without a margin. That made a test study of 45 rounds take over 120 s, and would
have cost a slow program two attempts. It now gets three times its value until it is late.

## Results

Arrival after the start of training, with T = 1 s, 100 patients and a mock aggregator over TLS; mean and range of 60 uploads. `SendImmediately` is version 3's behaviour at a rate of 1.

| Sampling rate | Timing | No slow patient | One takes 200 ms |
| --- | --- | --- | --- |
| 1 | `SendImmediately` | 2 ms | 202 ms |
| 1 | Fixed | 1,231 ms (1,156 to 1,307) | 1,227 ms (1,157 to 1,306) |
| 0.1 | Fixed | 1,223 ms (1,159 to 1,309) | 1,241 ms (1,156 to 1,305) |

The standard error of a difference is 8 ms, from the random send time.

- SIGSTOP for 1 s at the start, middle or end of 50,000 patients, with T = 2 s: 0 patients omitted in 6 of 6 runs, at both rates.
- Three studies on one processor, with 1 ms of work for each patient and T = 2 s: with 400 patients each, all 6 updates were complete. With 1,200, one was complete, and five dropped out
  and reported that they needed 1.2 to 1.9 times as long.
- `AddGradients` and sealing take 2 to 3 µs for each patient with 100 parameters, at both rates.

One case of version 3 changes. A hospital with 9.6 s of work on one processor, a window of 13 s and one patient who never returns used to upload without that patient. It has no
margin, so it now drops out until the study has a longer `upload_timeout`.
