# A lease that was renewed just after an outage expired early

Found by a model tester. The original report was not kept; this entry follows the fix.

**Cause.** Its deadline used the logical clock of before the outage, and the new leader's first step added the whole outage.

**Fix.** From cluster version 3, a lease [starts at the clock's next step](history-early-expiry.md).

**Test.** `TestTimeoutExcludesTheOutageBeforeItsCommand`, in its case `lease`.
