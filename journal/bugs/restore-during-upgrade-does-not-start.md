# A restore during a rolling upgrade never started, and nothing said why

- **Found by:** A model tester.
- **How it showed:** One of three nodes still had version 4. Every `restore apply` succeeded, and the ledger served only once that node was upgraded.
- **Cause:** A restored ledger has the version of the release that prepared it, and version 4's `apply` does not check that.
- **Fix:** `restore prepare` and the manual's first step say that every node needs this release. A released `apply` cannot be made to refuse by name.
- **Rejected:** Restoring at the lost ledger's version, because the restore's own commands are those of version 5.
- **Tests:** `backup.txtar`
