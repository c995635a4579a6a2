# A study with a start time before 1735 stalled

Found by a model tester.

- **How it showed:** It ran one round, and no further attempt opened.
- **Cause:** The time since `start_time` saturated at 292 years, so the slot never changed.
- **Fix:** A new study must start in 1900 or later. A stored earlier one counts its slots from 1970.
- **Cost:** None.
- **Test:** `TestStoredStudyWithAnAncientStartTimeHasRisingSlots`, and the table of invalid specifications in `studyspec`.
