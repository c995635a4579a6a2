# The creation of a policy left no audit record

- **Found by:** a model tester.
- **How it showed:** `audit export` had each `policy update`, and not the `policy create` that set the allowance.
- **Cause:** `CreatePolicy` had no caller, and recorded no change.
- **Fix:** From version 5 it has one, and records the same kind of change as an update. A repeated command records none.
- **Limit:** The policies of earlier versions get no record.
- **Test:** `TestCreationOfAPolicyIsAudited`.
