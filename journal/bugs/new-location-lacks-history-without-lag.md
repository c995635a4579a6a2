# A new location showed no lag while it had none of the sealed history

- **Found by:** a model tester.
- **How it showed:** Two seconds after a replacement, `status` had no lag and no warning, and the new location had 0 of 54 objects of history. Losing the other location then lost every dropped record.
- **Cause:** The lag covered only the backfill. Each decision group's leader copies its history separately, and did so only once a minute.
- **Fix:** The leader knows which locations a successful copy has covered since they last failed. It copies as soon as a working one is not covered, and the location's lag includes that time.
- **Cost:** Each new leader of a decision group reads its roots in every location.
- **Test:** `TestNewLocationShowsALagUntilItHasTheHistory`.
