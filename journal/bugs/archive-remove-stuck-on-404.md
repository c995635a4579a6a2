# `archive remove` could not be repeated on a server that answers 404 to a deletion

- **Found by:** A model tester.
- **How it showed:** Each repetition failed at the marker that the first call had deleted.
- **Cause:** The S3 store passed `NoSuchKey` on, although a deletion must succeed for a missing object.
- **Fix:** It succeeds if a listing confirms the absence.
- **Rejected:** Ignoring the error, because a proxy's 404 would leave the marker in place.
- **Tests:** `TestOnlyTheServersOwnResponsesCount`
