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
- **Test:** `TestRehearsalWithLateCallsReportsTheirTimeout`.
