# The access log named a withdrawn patient as admitted

Found by a model tester.

**How it showed.** A coordinator was killed before it answered a reservation that named a withdrawn patient. The expired transaction was recorded as having admitted that patient.

**Cause.** An unconfirmed presumption had to be logged as admitted, because its caller might have seen it.

**Fix.** No node of version 3 [presumes](known-answered-reservation-cannot-commit.md), so the logs have only the sets that shards admitted. Records that version 2 wrote stay as they are.

**Test.** `TestInterruptedReservationLogsNoUnadmittedPatient`.
