# `restore apply` reported success on the lost ledger's directory

Found by a model tester, before a release had the bug. On a node whose disk had survived, the command restored nothing, but recorded the restore as applied.

**Cause.** It takes "already initialized" for its own interrupted call, and that answer had come to precede the check of the directory's owner.

**Fix.** The digest in `init.record` covers the restore's ID. Any other used directory is refused, and the restore stays unused. It costs nothing.

**Test.** `TestImportRefusesDirectoryOfAnotherLedger`.
