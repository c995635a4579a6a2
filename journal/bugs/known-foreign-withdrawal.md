# A hospital's file withdrew other hospitals' patients

Found by a model tester. With the wrong file, a hospital permanently withdrew a patient whom only another had enrolled, and read "not enrolled yet".

**Cause.** A file may name tokens that the caller has not enrolled, and the command did not ask whether that was meant.

**Fix.** The command skips a hospital's rows with such tokens, lists their lines and exits with 1, unless it has `--include-unenrolled`. Refusing only tokens that others
have enrolled would let a hospital probe for them. Deferring the withdrawal until the caller enrolls the token would ignore true withdrawals.

**Cost.** A script that withdraws tokens before their enrollment needs the flag. The API is unchanged.

**Test.** `budget.txtar` and `merge.txtar`.
