# A restore did not ask for the receipts of a hospital that had left

Found by a model tester. Its withdrawal was undone, with exit code 0.

**Cause.** The parties came from the current manifest only.

**Fix.** They come from every manifest that may have been in force since the backup, and from the callers in both logs.

**Cost.** A hospital that left shortly before the backup must be named too.

**Test.** `TestPartiesIncludeEveryoneWhoMayHaveCalled`.
