# The library and the API did not mark a rehearsal's budgets

- **Found by:** a model tester.
- **How it showed:** A program whose configuration had a rehearsal's addresses read stale budgets that looked like production's.
- **Cause:** Only `GetStatus` said so, and only the command line asked it.
- **Fix:** Every answer of a rehearsal has the header `Pomona-Rehearsal`, and the client logs a warning for its first one. That replaces the command line's extra call.
- **Rejected:** A field in the budget, because studies, transactions and the audit log are as stale. Refusing the library's reads, because comparing budgets is a rehearsal's purpose.
- **Tests:** `TestClientWarnsOfARehearsal`, and `TestRehearsalWritesNoBackupAndNoAuditCheckpoint`, whose command now gets its warning from the header.
