# A second restore of one backup gave patient indexes a second meaning

- **Found by:** a model tester.
- **How it showed:** A backup was restored with 100 unrecorded patients, and 20 enrolled. After another loss of every location it was restored with 50, which bounded all enrollments. 20 indexes then named two patients.
- **Cause:** The bound must cover the indexes that the first restore retired, and the manual asked only for the enrollments.
- **Fix:** The manual says to add the earlier restores' bounds, and to take a backup after each restore. No code can check that, because every record of the first restore is lost with the locations.
- **Rejected:** The plain sum of the bounds. A restore retires each shard's mean and a margin, which grows only with the root of the bound, so the sum's margin does not cover both. Twice the mean plus 60 exceeds a mean with its margin.
- **Test:** None, because the product is unchanged.
