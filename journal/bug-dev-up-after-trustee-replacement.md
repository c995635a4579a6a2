# `dev up` could not reopen its directory after a trustee was replaced

Found by a model tester. It failed on the new trustee's key file, as did a repeated `pomona init` of a test deployment.

**Cause.** `LoadDeployment` required the keys of every trustee in the newest manifest.

**Fix.** Both commands omit a later trustee whose keys the directory lacks. Its owner runs it.

**Tests.** `TestOpenOmitsALaterTrusteeWithoutKeys` and `TestRepeatedInitOmitsALaterTrusteeWithoutKeys`.
