# An orderly change of leader ended reservations up to 1 s early

Found by a model tester, who tested the fix of [early expiry](history-early-expiry.md).

**How it showed.** Two of three nodes restarted, and their leader later handed over to the third. A commit 29.5 s into a timeout of 30 s was refused.

**Cause.** The restarted leader's clock omitted the outage. The third node took that for a delayed log, and kept its reading 1 s ahead for 100 s.

**Fix.** A reading is corrected only from an earlier one of the same term.

**Test.** `TestOutageThatAnotherLeaderOmitsIsNotAddedLater`.
