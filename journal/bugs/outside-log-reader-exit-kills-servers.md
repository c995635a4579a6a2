# A server died when the reader of its log ended

Found by a model tester. Two ledger nodes that shared a reader died of SIGPIPE, which removed the quorum.

**Cause.** The Go runtime raises SIGPIPE for a failed write to standard error, and `Restart=on-failure` counts that signal as a clean exit.

**Fix.** Every role ignores SIGPIPE. The units also restart after SIGHUP.

**Cost.** Log lines are lost until the process restarts with a new reader.

**Tests.** `TestProcessOutlastsTheReaderOfItsLog`.
