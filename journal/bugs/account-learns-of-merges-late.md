# An account learns of a merge late, and omits the cost of shared releases

Found by a model that read the [fix for merges](account-ignores-merges-and-reassigned-policies.md). The ledger enforces both, so they matter only if it
later loses the merge or its charges. An operator that lies can hide a merge from any account.

**Cause of the delay.** The only query listed all of the account's patients, 5 MB for a million, so it ran hourly. Running it before every join worked, at
b1b1034, but made each join wait for every shard.

**Fix.** For an empty `patient_set`, `GetPatientPolicies` lists from memory the hospital's duplicates and their persons' token counts. An agent polls each shard in
the background, at random times, and reads the kept token of only a new or changed duplicate. A shard has at most one background poll in progress. With 16 shards, an account
learns of a merge within 48 s. No read can make that zero, because a merge may follow it.

**Cost.** On average, at most one small read for each agent every 2 s.

**Open, for the cost.** An account keeps one total for each token, and not the rounds that had it. Adding 2√(ab) for totals a and b, the bound for unsampled
rounds, was built. It fixed the test's case, but exhausted a person with half of the allowance left, whose tokens had each spent a quarter in
different studies. It is also no bound with sampling. At z = 2, a rate of 0.01 and order 16, half the noise costs 13,000 times as much.
Tokens with the same totals may have shared every round or none, so no function of the stored totals is right. The ledger's figure covers all hospitals, and
cannot be divided among them.

**Attempt with the ledger's whole overlap.** A prototype added that figure to the person's total; the test supplied it directly. With the true figure, it omitted
the test's exhausted person, and kept one who had allowance left. It was not kept:

- It needs a new field in `GetPatientPoliciesResponse` and in the account's file, and a poll that notices a changed figure, which `token_counts` does not show.
- A repeated merge can lower the figure. With an unbounded one, the prototype omitted a person with 36 of 40 rounds left, and an account that keeps the maximum
  would do so permanently. One that follows a decrease also follows a ledger that has lost the charges, which is the case that the account is for.
- With a reported 0, a strict account still admitted the exhausted person, so its bound would depend on the operator.

A complete fix needs the account to store the patients of every past upload, which existing accounts have not done.

**Tests.** `TestAccountLearnsMergeByTheNextRound`, `TestMergePollsHaveABoundedRateAndListOnlyNewDuplicates` and `TestClientReadsMergesOfItsPatients`.
`TestAccountCountsReleaseThatHadBothTokens` is expected to fail.
