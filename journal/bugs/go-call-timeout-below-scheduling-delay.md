# With many patients, a Go call's timeout is below a busy host's delays

Found by a model tester.

- **How it showed:** On an overloaded host, a trivial trainer with 50,000 patients failed with "the rehearsal added 49377 finite results". With 30,000,
  one rehearsal passed, and rounds then left out up to 14 charged patients, with a warning.
- **Cause:** Each call has an equal share of the window, 4.6 ms for 50,000, so one pause of the process fails the calls in progress. The error did not
  distinguish late calls from results that were not finite.
- **Fix:** Such a rehearsal fails with `ErrTrainerTooSlow`, the number of late calls and their timeout.
- **Still open:** The pause's effect. The timeouts add up to the window, so that no patient's records can make another patient late. With a longer timeout,
  or a retry in the unused time, one slow patient could decide whether others are added, which exceeds the sensitivity that is charged. A pause cannot be
  subtracted, because Go reports no processor time for a goroutine, and a patient's own call can cause one. `TestShortPauseLeavesOutNoPatient` is expected to fail.
- **Failed attempt:** A prototype kept each call's timeout, but still added a result that came within a further 5% of the window. That period is the same for
  every patient. It has to come from the calls' 80%, because a trainer that overruns the window loses all gradients. It ran on a fake clock, with 1,600
  patients, a window of 20 s and a pause of 400 ms. It helps only a function that ignores its context, and breaks trainers that fit today, so it was not kept.

  | Case | Today | Prototype |
  | --- | --- | --- |
  | Pause; the function ignores its context | 32 omitted | None omitted |
  | Pause; the function returns its context's error | 32 omitted | 32 omitted |
  | No pause; each call takes 155 ms, and returns its context's error | None omitted | 1,600 omitted |
  | The rehearsal of the expected-failure test | Refused | Refused, because over 1% of the calls were late |

- **Test:** `TestRehearsalWithLateCallsReportsTheirTimeout`.
