# An import during a merge undoes a duplicate's correction

This is open. The total errs on the high side.

- **Found by:** a model, while it fixed [a related race](restatement-during-merge-counts-twice.md). Only a test with real shards in one process has shown it.
- **How it shows:** The operator corrects a value from 5 to 2, and merges that token as a duplicate. If the hospital repeats its 5 between the duplicate's suspension and the merge's last command, the person has 5. The review does not list them.
- **Cause:** The duplicate ignores the replaced value, but forwards it. The kept token has not absorbed the duplicate's `replaced_units` yet, so it stores the value, and the highest one stands.
- **Rejected:** Dropping the replaced values at the absorption. The kept token keeps only the highest forwarded value, so a true 3 that followed the 5 would be lost, and the total too low.
  Not forwarding a value that the duplicate ignores: later corrections change only the kept token, so the duplicate's list can be out of date, and would again hide a true value.
- **Next:** Forward the duplicate's `replaced_units` with the value, for a kept token that has not absorbed it. That needs a new field in a command.
- **Test:** `TestImportDuringAMergeUndoesNoCorrection` is expected to fail.
