# A killed node left temporary files in a directory location

- **Found by:** a model tester.
- **How it showed:** After 10 kills, 11 files with 19 MB stayed through 20 snapshot intervals.
- **Cause:** No listing matched the name of a file that was never renamed.
- **Fix:** Every 15 minutes the catalog's leader lists such files in the epoch's collections, and deletes those that it also saw the time before. A store has no modification times, and this needs no other machine's clock.
- **Limit:** The collections of the history and `control` are not searched.
- **Test:** `TestTemporaryFileOfAKilledWriterIsDeletedAtTheSecondCall`.
