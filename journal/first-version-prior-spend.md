# Why a prior spend of version 1 stays a limit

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
| Replace the old value (today) | Exact | 30 too low until north repeats | 70 too low until north repeats |
| Add it, and list the person | 30 too high until the operator corrects it | Exact, but 30 too high once north repeats | 40 too low until north repeats |
| Deny every patient of version 1 until the operator declares the files repeated | No training | No training | No training |

We expected that erring high would be the safe choice. The third history shows that it is not: the dropped value is unbounded, so only north's
repetition makes the total an upper bound. Adding would shorten the list of wrong cases, keep the same condition for the guarantee, and end with a wrong total for most patients.

Denying is safe, but stops every study of a ledger that began at version 1 when it upgrades, although its hospitals may have repeated their files at version 2 or 3.
The ledger has no record that a hospital has repeated all of its files.

Today's rule is exact once every hospital has repeated its files, which the upgrade from version 1 has always required. The manual states that limit, and
`TestFirstVersionValueIsExactOnceEveryHospitalHasRepeatedItsFile` keeps the first two histories.
