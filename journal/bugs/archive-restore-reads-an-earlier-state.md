# Two ways in which a restore silently used an earlier state

Found by a model tester. The first undid an acknowledged withdrawal, and printed no warning.

**A lost location came back.** After `archive remove --lost --replacement`, the old mount returned, with records that list only itself. `prepare` took
the first readable location of the configuration. It now takes the one with the newest record. Nothing can lead from the lost location alone to its
replacement, so `status` warns while a node's configuration has none of the ledger's locations.

That test also showed that `status` called the archive complete for up to a second after the removal, before any group had a new snapshot. It now
compares each snapshot with the current settings.

**The whole log was missing**, as after a partial copy or a bucket's lifecycle rule. A hole shows only in a later segment, so `verify` called the
snapshots an intact archive. A ledger that has run always has a segment, and `prepare` now asks for a bound without one.

**Limit.** If the newest segments are missing from every location, nothing shows it but the time that `prepare` prints.

**Tests.** `TestLocationThatWasRemovedAsLostDoesNotHideItsSuccessor`, `TestArchiveWithoutItsLogNeedsABound`.
