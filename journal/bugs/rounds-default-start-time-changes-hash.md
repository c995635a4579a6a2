# Stating the default start_time changed a study's hash

Found by a model tester.

- **How it showed:** A file with `start_time = 1970-01-01T00:00:00Z` had another hash than one without it.
- **Cause:** An unset timestamp and a zero one are serialized differently.
- **Fix:** A study file omits the default. Stored studies and approvals keep their hashes, and `agent approve` and a repeated `study create` accept both forms.
- **Cost:** An earlier release's `agent approve` refuses its own hash of such a file for a new study.
- **Test:** `TestStatingDefaultStartTimeKeepsHash` and `TestStudyThatStatesTheDefaultStartTimeMatchesItsFile`.
