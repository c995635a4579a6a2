# An interrupted `archive remove` started again

- **Found by:** a model tester, from the code.
- **How it showed:** The removal ran inside its call, so on a large history it might never end.
- **Cause:** Nothing stored that a removal had begun, or how far it had read.
- **Fix:** The catalog's leader runs it, and commits its position in each group's history after a minute, and then after each further eighth of the time so far.
- **Rejected:** A fixed interval: each commit leaves a record in the collection that every write lists.
- **Cost:** Adding a location during a removal resets the position, because a continued copy would give it an index without its segments.
- **Test:** `TestInterruptedRemovalContinuesItsReadOfTheHistory`.
