# A value that was restated during its token's merge counted twice

- **Found by:** a model tester.
- **How it showed:** A hospital restated a duplicate's value of version 1 while the operator merged it. 14 of 200 persons then had both `version-1:INDEX` and `hospital:north:INDEX`, and twice the prior spend.
- **Cause:** The merge read the duplicate's entries. The import then replaced the old entry there, and forwarded its value to the kept token, which had nothing to replace yet. The merge's last command brought the stale entry.
- **Fix:** That command first deletes each entry of an unabsorbed duplicate that a forwarded value repeats. The result is that of an import after the merge.
- **Rejected:** Matching all entries after the absorption. It would also delete an entry that a correction has made equal to a separate spend, and so understate the total.
  Reading the duplicates again before the last command only shortens the window.
- **Cost:** The rule applies from cluster version 5 on, because a stored command must replay as it did.
- **Test:** `TestRestatementAtEachStepOfAMergeGivesOneTotal`, which imports before each of the merge's calls in turn. The tester's case now charges none of 200 persons twice.
