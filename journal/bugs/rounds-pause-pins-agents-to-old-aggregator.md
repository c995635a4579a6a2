# Agents retried a stopped aggregator after a pause

Found by a model tester. A study was paused, its aggregator replaced, and the study resumed. The agents joined nothing until `upload_timeout`.

**Cause.** The tenure of a holder never ended if the study was not running when the ledger stopped naming it.

**Fix.** It ends 5 s later, which leaves time for the replies to the last uploads.

**Test.** `TestTenureEndsSoonAfterAPause`.
