# A rehearsal refused reads of projects, prior spend and receipts

- **Found by:** a model tester.
- **How it showed:** Seven commands of the operator and auditors, such as `project list` and `study report`, failed after 30 s because a rehearsal "only reads".
- **Cause:** The list of a rehearsal's calls lacked five procedures.
- **Fix:** It has them. A receipt attests a release that production has committed, so a rehearsal may sign it.
- **Test:** `TestRehearsalChangesNothingInProduction`.
