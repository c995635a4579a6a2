# With one location down, `node add-groups` hung without a cause

- **Found by:** a model tester.
- **How it showed:** The addition was accepted and never finished, and every later `node` command waited for it.
- **Cause:** The count of groups must be in the record of every location, and nothing checked them before the addition was committed.
- **Fix:** The call first writes to each location, and is refused with the error of one that fails.
- **Limit:** If a location fails in the seconds after that check, the addition still waits until it is repaired or removed.
- **Test:** `TestGrowthIsRefusedWhileALocationFails`.
