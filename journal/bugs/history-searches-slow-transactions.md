# Searches of the sealed history may slow transactions

This is open, and its cause is not confirmed.

- **Found by:** a model tester.
- **How it showed:** About one merge and one search of the access log a second raised a small ledger's mean latency of a reservation from 30 ms to 300 to 700 ms, after an hour.
- **Likely cause:** Nothing bounds the searches that run at once, and each decrypts every index part that it reads. After 5 minutes of that load, reading the history's objects took 19% of three nodes' CPU time.
- **Not reproduced:** Our runs lasted at most 6 minutes, on a saturated machine. Reservations took about 800 ms with either 3 to 5 or under one call of `MergePatients` a second.
- **Tried:** Pricing `MergePatients` and `ListAccessRecords` as scans, which takes them out of the pool of small calls. In concurrent runs, reservations took 750 to 870 ms with it and 830 to 840 ms without, so we dropped it.
- **Rejected:** A limit on the concurrent searches. One that waits for a slow location would delay all others, and a merge denies its patient until it ends.
- **Test:** None. A count of the parts that a search reads would show only the suspected cause.
- **Next:** Repeat the hour on a quiet machine, and cache the index parts.
