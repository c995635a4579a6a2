# Old nodes are a second ledger after the restore of an earlier backup

- **Found by:** a model that compared the manual's stated limits with the known issues.
- **How it shows:** A majority of the lost ledger's nodes runs again after the restore of a backup of version 2 or 3. It has the same ledger ID, and grants allowance that the restored ledger does not see.
- **Cause:** Those versions have no archive, so the restore has nothing to fence. An old node [exits](restore-old-node-answers.md) only once it meets a restored one.
- **Open:** The old nodes run an earlier release, which no fix reaches. The [procedure](../../docs/operator/earlier-backups.md) revokes each node that is not known to have stopped.
- **Test:** None.
