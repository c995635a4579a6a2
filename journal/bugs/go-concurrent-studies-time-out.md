# Concurrent studies of one Go agent make each other's patients late

Found by a model tester. Three rehearsed trainers shared two connections, and each needed 30% of the window. About 82% of the patients were late and charged, with a warning.

**Cause.** A call's timeout includes its wait for whatever the trainers share, and each rehearsal ran alone.

**Failed attempt.** At a sampling rate of 1, a prototype added up the required times of the updates in progress, and dropped out of one that did not fit. No charged patient
was then omitted, but one of three trainers that share nothing dropped out too (`TestIndependentTrainersRunConcurrently`), which would recur in every round.
The library cannot see what trainers share. Running them in turn would make one study's visible dropout depend on the time of another's records.

**Test.** `TestConcurrentStudiesOmitNoChargedPatient` is expected to fail.
