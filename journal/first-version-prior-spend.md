# Prior spend of version 1

The README listed this as a bug: north stated 30 at version 1, south later states its own 30, and the total is 30 until north repeats its file.
It can let a patient overspend, so we looked for a fix before any speed work.

## No rule is exact

Version 1 stored the first value and the patient's hospitals. It stored neither the source nor that it had dropped a later value.

| History at version 1 | Stored | True total |
| --- | --- | --- |
| South states 30, and north enrolls the patient without a value | 30; north, south | 30 |
| North states 30, and south's 30 is dropped | 30; north, south | 60 |
| South states 30, and north's 70 is dropped | 30; north, south | 100 |

South then repeats its file. The state and the command are identical in all three, so every rule gives one total for all three.

## No rule is safe, short of denying everyone

| Rule after south's repetition | First history | Second | Third |
| --- | --- | --- | --- |
| Replace the old value | Exact | 30 too low until north repeats | 70 too low until north repeats |
| Add it, and list the person | 30 too high until the operator corrects it | Exact, but 30 too high once north repeats | 40 too low until north repeats |
| Deny every patient of version 1 until the operator declares the files repeated | No training | No training | No training |

We expected that erring high would be the safe choice. The third history shows that it is not: the dropped value is unbounded, so only north's
repetition makes the total an upper bound. Adding would shorten the list of wrong cases, keep the same condition for the guarantee, and end with a wrong total for most patients.

## Deny only those who need it

We first rejected denying, because it stops every study of a ledger that began at version 1, and we believed that the ledger had no record of who has repeated their files.
It has one. Every enrollment since version 2 writes an access record with its hospital and its patients. A hospital's patients that are in none of its records
were therefore enrolled at version 1, and never repeated. Each shard lists them in the command that enters version 5, so no reservation precedes the list.

| Choice | Why |
| --- | --- |
| Deny through a set of excluded patients, like a withdrawal | An unbounded entry would need a record for each of millions of patients. |
| Deny patients without any prior spend too | Version 1 also dropped a value that followed a first enrollment without one. |
| Only an import with a `prior_spend` column restates | A hospital may have a list of patients and a separate file of spend. One without any spend needs the operator's confirmation. |
| Count every import of versions 2 to 4 | An access record does not say whether the file had the column, and those versions' upgrade steps asked for the repetition. |
| A restore of a backup of version 2 or 3 lists the patients whom it enrolls | They have neither a hospital nor an access record, like the operator's of version 1. Guessing them from their slots freed real ones, who overspent. Those of an earlier release's restore are freed if version 1 did not create their policy, and otherwise denied until a confirmation. |
| A hospital's confirmation omits patients with prior spend and another hospital | A model tester confirmed north in the second history above, and south's restatement then replaced north's value. |
| Move a duplicate's hospitals to its kept token | Hospitals stop listing a duplicate, and its dropped value is the person's. An import of the kept token first freed the person, who overspent, because that row omits the duplicate's value. Now the kept token awaits each pair of a hospital and a duplicate; see `bugs/duplicate-restatement.md`. |

The shard reads its access log once for this, while no other command runs. Two cases leave no trace: a value that the operator stated for a hospital's patient,
and a hospital that imported a patient at versions 2 to 4 without repeating its value.

`TestFirstVersionValueIsExactOnceEveryHospitalHasRepeatedItsFile` keeps the first two histories.
