# An empty flag value counted as no flag

Found by a model tester. With an unset shell variable, `budget commit --unused ""` charged the unused patients, and `agent init --account-dir ""` opened a
second account.

**Cause.** Commands compared the value with the empty default.

**Fix.** An empty flag value, list element or argument is a usage error in every command. So is a value that starts with `--`, which an unquoted variable
leaves.

**Cost.** A script must omit a flag that it does not use.

**Test.** `TestEveryFlagRefusesValuesThatWouldBeDropped` and `budget.txtar`.
