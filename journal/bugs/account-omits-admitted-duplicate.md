# A patient who was merged during a join was charged for a sum without them

Found by the acceptance check, at seed 175700785: one round had `charged_count` 327 for 326 patients, and the merged person bore that charge.

**Cause.** The ledger admitted a token just before a merge made it a duplicate. The account recorded the merge before the agent received
the admission, and then left the duplicate out of the update.

**Fix.** A duplicate that was not known as one at the start of the join stays in the update, if it has its own allowance and its person
has the allowance for every token. The ledger's merge waits for that round, and charges the overlap. A person whom the account shows to be exhausted is
still left out.

**Test.** `TestHoldKeepsPatientWhoWasMergedDuringTheJoin` and `TestMergeDuringTheJoinKeepsCapacityOfDuplicate`. With a temporary delay of 300 ms before
each hold, 40 s of the acceptance check had two such omissions, which were exactly its two wrong rounds. With the fix it passed.
