# A restore hid salted audit records from hospitals

Found by a model tester. The backup was from cluster version 1.

**Cause.** The restore set a new salt key last, which restricted the whole log.

**Fix.** It restricts the log up to the lost ledger's last separator.

**A limit remains.** A group that had no record at version 1 gets no separator with its key. Take two lost ledgers with the same backup: one stayed at
version 1, and one was upgraded before the group's first record. Their exports differ only in the values of SHA-256 hashes, because an export has neither the
salts nor the cluster version. To tell them apart, a restore would have to find the patients behind an unsalted digest. Any rule therefore treats both alike,
and showing the first ledger's records would let hospitals find their patients. So both are restricted, and auditors still read them. Another group's separator
shows that an upgrade happened, but not whether this group's key preceded its first record, since the groups' logs have no common order. Released
binaries wrote these logs, so no new field can help. The manual lists the limit.

**Test.** `TestRestoreRestrictsOnlyWhatTheLostLedgerRestricted`; `TestRestoreOfAnEmptyFirstVersionGroupRestrictsRecordsThatMayBeUnsalted` builds both ledgers.
