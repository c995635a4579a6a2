# A restore spared a token that was merged through its duplicate

Suspected by a model tester, and shown by a unit test. B is an old duplicate of A. During a backup, a merge of C and B makes A a duplicate too, and D is merged later.
The restore did not charge the gap to A, so it [lost the overlap](bug-restore-merge-during-backup-loses-overlap.md) of A and D.

**Cause.** Only the two tokens in a merge's receipt counted as recently merged.

**Fix.** The restore follows the earlier receipts to the token that each merge denied, and counts that one too. That needs the receipt of the merge of A and B.

**Test.** `TestGapChargesATokenThatWasMergedThroughItsDuplicate`.
