# A merge hid an overspend behind an unbounded amount

Found by a model tester. Two tokens that had each spent 4 of 6.46 merged with overspend 0 and exit code 0, if they also shared one small
sampled transaction.

**Cause.** The shard reported no excess if any part was unbounded, and the command looked only at the excess.

**Fix.** The excess is that of the known parts, in `GetBudget` too. The command exits with 1 for any unbounded part, and its JSON has
`overspend_unbounded`.

**Cost.** None.

**Test.** `TestOverspendIsReportedBesideAnUnboundedAmount` and `merge.txtar`.
