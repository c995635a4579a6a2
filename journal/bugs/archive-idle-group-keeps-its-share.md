# A restore still charged 0.1% after `archive set-share 0`

Found by a model tester, with a rehearsal four seconds after the change.

**Cause.** A restore charges the highest share with which any group's last entry was written. An idle group, such as a shard without calls, wrote none.

**Fix.** A leader whose last counted entries state another share commits a mark, which is an entry.

**Test.** `TestIdleLedgerArchivesALowerShare`.
