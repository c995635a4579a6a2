# An equal amount hid a new prior spend

Found by a model tester, who compared real clusters with a separate model of every stated value. The clusters were upgraded from versions 1, 2 and 3.

| Trigger | Ledger | True |
| --- | --- | --- |
| A value of version 1 is 30. Its hospital imports 30 with `--spend-id`. | 30 | 60 |
| The operator voids that value first. | 0 | 30 |
| North raises its 30 of version 1 to 35, and the operator voids the 30. South then states its own 30. | 35 | 65 |

**Cause.** One predicate decided both that an import repeats an entry without an ID, and that a correction of that entry blocks the import.
It compared only the amount and the possible sources. Studies with the same parameters have the same cost, so equal amounts are common.

**Fix.** A value with a spend ID matches no migrated entry. A correction blocks an import only if no other hospital can be the entry's source.

**A dropped row looked like a raise.** Both were the same conflict, whose message said that the whole file was imported. So a hospital whose true
total reached a value that had once been corrected could not tell that it did not count. The response now has `replaced_positions`, and the command lists those lines.

**What remains.** If north stated 30 at version 1 and south later states its own 30, that is taken for the repetition, as in version 3. The total is
right once north repeats its file. Keeping both would double nearly every such patient with two hospitals, because a hospital without a value never says so.
Version 1 also discarded a second hospital's value, so its totals need that repetition in any case.
That is [a limit](../first-version-prior-spend.md) that no rule removes.

**Tests.** `TestSpendIDIsAddedToAnEqualFirstVersionValue`, `TestVoidFirstVersionValueHidesNoValueOfAnotherHospital` and `priorspend.txtar`.
