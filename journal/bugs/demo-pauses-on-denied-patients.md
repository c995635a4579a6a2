# The demo paused in its fourth round

Found by running `make demo` in a fresh clone, after `max_denied_fraction` got its default in the ledger.

**Cause.** The demo exhausts a quarter of its patients on purpose, and had relied on the Go library's lack of a limit. Its test ran only two rounds, which deny under a tenth.

**Fix.** The demo passes `MaxDeniedFraction(1)`, as the changelog tells other programs to.

**Test.** `TestDemoTrainsAndAudits` runs all ten rounds.
