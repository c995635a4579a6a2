# A prior spend that version 1 dropped without a trace can be overspent

This is open. It is what remains of [the design for version 1's values](../first-version-prior-spend.md), which names both cases.

- **How it shows:** Version 1 dropped a patient's second value. After the upgrade the patient is admitted without it, if the operator had stated it for a hospital's patient, or if its hospital has imported the patient without it at versions 2 to 4.
- **Cause:** Version 1 stored nothing for the operator's enrollment of a known patient. An access record of versions 2 to 4 does not say whether the file had a `prior_spend` column.
- **Why it is open:** In both cases the stored state equals that of a ledger in which nothing was dropped. Only denying every patient of version 1 until the operator confirms would cover them, which stops every study.
- **Remedy:** Whoever stated the value imports that file again.
- **Test:** `TestPatientWithADroppedValueCannotOverspend` is expected to fail in both cases.
