# `audit access` listed transactions out of order

- **Found by:** a model tester.
- **How it showed:** With calls to several nodes, 222 of 7,853 records were older than the preceding one.
- **Cause:** A decision group lists records by sequence number, and each node draws those from its own grant. The report merged the groups as if each were sorted by time.
- **Fix:** The report reads 15 s ahead in each decision group, which exceeds a grant's life, and sorts what it has.
- **Cost:** The command keeps about 30 s of each decision group's records in memory.
- **Test:** `TestAccessLogIsInOrderOfTime`.
