# An infeasible study blamed the hospitals

Found by a model tester.

- **How it showed:** With a full roster, every attempt said that hospitals had not approved the study.
- **Cause:** Every error of the roster had that reason, also those of the encoding.
- **Fix:** Creation refuses a `max_dropout` that no roster can meet, and the other errors have reasons that name the settings.
- **Cost:** None.
- **Test:** `TestRounds/refusals_charge_nothing`.
