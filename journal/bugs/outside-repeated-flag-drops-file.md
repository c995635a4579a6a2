# A repeated flag dropped its first value

Found by a model tester. `patients withdraw --tokens A --tokens B` ignored A, and exited with 0.

**Cause.** pflag keeps the last value, and reads only the first line of a list.

**Fix.** `strictValue` wraps every flag of every command, and refuses a second, different value.

**Cost.** A later flag no longer overrides an earlier one, as in a shell alias.

**Test.** `TestEveryFlagRefusesValuesThatWouldBeDropped` and `budget.txtar`.
