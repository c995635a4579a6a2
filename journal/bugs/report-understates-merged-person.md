# A report's epsilon did not cover a person who was merged afterwards

- **Found by:** a model tester.
- **How it showed:** Both tokens of a person took part in a study, and were merged later. The report gave epsilon 1.446 for everyone but persons "that the operator has not merged". The ledger had charged this person 2.487.
- **Cause:** The assumption tested the merge at the time of reading. What counts is the time of the rounds.
- **Fix:** The assumption names the study's first round, and the factor of four. The ledger's accounting was right.
- **Rejected:** Raising the epsilon after a merge. A researcher would learn of one person's merge, and a published figure cannot follow later merges anyway.
- **Tests:** `TestDepletedCohortPausesUncharged` reads the assumption in a report.
