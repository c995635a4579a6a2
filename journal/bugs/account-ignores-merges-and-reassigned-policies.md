# An account ignored merges and reassigned policy IDs

Found by a model tester. An account permitted each token of a merged person the whole allowance. After a restore had given a policy ID to
another policy, it gave new patients the earlier one.

**Cause.** No call of an agent reported merges, and the policies were read only when an ID was new.

**Fix.** `GetPatientPolicies` names each duplicate's kept token. The account records that for good, omits the duplicate, and adds its spend to the
kept token's. Each registration reads the policies, and one that differs gets an ID of the account's own.

**Cost.** An agent whose account has spend lists all of its patients at its start, for each new patient, and hourly. The account does not know the
extra cost of a release that had both tokens. An agent of version 2 that rewrites the file drops the merges until the next listing.

**Tests.** `TestAccountLimitsMergedTokensTogether`, `TestAccountLearnsMergeOfKnownPatients`, `TestClientReadsMergesOfItsPatients` and
`TestNewPatientGetsPolicyOfReassignedID`.
