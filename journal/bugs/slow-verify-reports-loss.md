# A slow verification reported an intact archive as lost

- **Found by:** a model tester.
- **How it showed:** `backup verify`, paused for three snapshot intervals, said that no location had a readable snapshot. The next run found the archive intact.
- **Cause:** The running ledger had pruned the listed snapshots, and the log after them. Their absence counted as damage.
- **Fix:** If a verification or a rehearsal fails, and a snapshot that was a group's newest has been replaced meanwhile, it starts again. After three reads, the error names the pruning and `snapshot_interval_s`.
- **Rejected:** Listing again only for the missing snapshot: the log of the groups that are already loaded is pruned too. A lock against pruning, because `verify` writes nothing.
- **Limit:** A ledger whose replay always outlasts two intervals needs a longer interval.
- **Test:** `TestVerificationStartsAgainIfTheLedgerPrunesItsSnapshots`.
