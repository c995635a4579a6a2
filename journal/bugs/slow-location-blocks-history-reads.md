# Reads of the sealed history timed out on a slow first location

- **Found by:** A model tester.
- **How it showed:** With stalled downloads at the first of two locations, old transactions and audit records failed after 25 s.
- **Cause:** The locations were tried in turn, and only failed writes changed their order.
- **Fix:** A read also asks the next location after 0.2 s, and takes the first intact copy. A location that overtakes another is asked first from then on.
- **Rejected:** The second read alone. A page of 20 records still took 4.1 s, because each of its objects waited.
- **Cost:** An object that takes longer than that is read twice.
- **Tests:** `TestStalledLocationDelaysOnlyOneRead`
