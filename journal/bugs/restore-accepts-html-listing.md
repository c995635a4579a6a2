# A proxy's page in place of a listing made a restore drop the log

- **Found by:** A model tester.
- **How it showed:** With one maintenance page of status 200, `restore prepare` exited with 0 and had none of 10 patients.
- **Cause:** The S3 library takes any XML document for a complete listing, and any 200 for a stored object.
- **Fix:** The client's transport accepts only the document that S3 defines for each response, and the library retries the others. The commands of a restore also take the union of two listings.
- **Rejected:** The library's `Core.ListObjectsV2`, which returns the bucket's name but takes no context.
- **Cost:** A restore lists everything twice.
- **Tests:** `TestOnlyTheServersOwnResponsesCount`, `TestFaultOfTheOnlyCompleteLocationLosesNoLog`
