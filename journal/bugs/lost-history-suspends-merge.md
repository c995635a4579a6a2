# A lost segment suspended a merged person for good

- **Found by:** a model tester.
- **How it showed:** Both copies of a dropped segment were lost. A merge of two tokens with direct spend then failed after 30 s at every try, and its person stayed denied.
- **Cause:** A merge denies its tokens before it searches the access log, and the search returned every read error.
- **Fix:** The reader tells a lost object from an unreadable one. A merge fails at once on the first, and names both remedies. With `--assume-unsampled` it omits the lost records, whose spend then has the bound of any that the log does not show.
- **What failed:** The first fix called an object lost if the query found it in no location. A model tester merged through a node without its mounts, which skipped an intact log and missed a sampled transaction. An object now counts as lost only once the node's repair has confirmed that, with every location's marker and listing.
- **Rejected:** Omitting them without the flag. That exhausts the person, and the stored search would not be repeated when the object came back from a backup.
- **Tests:** `TestMergesSearchCanSkipALostObject`, `TestMergeOverALostLogFinishesOnceItIsAssumedUnsampled`.
