# `dev up` could not reopen its directory after a trustee was replaced

Found by a model tester. It failed on the new trustee's key file, as did a repeated `pomona init` of a test deployment.

**Cause.** `LoadDeployment` required the keys of every trustee in the newest manifest.

**Fix.** Both commands omit a later trustee whose keys the directory lacks. Its owner runs it.

A second model tester replaced a hospital's CA. `dev up` issues every certificate, so it needs the new key. Its refusal now says where to copy that, and it takes the CA's
certificate from the manifest. Omitting the hospital failed: its trustee has no address in the manifest, so the aggregator did not start.

**Tests.** `TestOpenOmitsALaterTrusteeWithoutKeys`, `TestOpenAsksForTheKeyOfAReplacedAuthority` and `TestRepeatedInitOmitsALaterTrusteeWithoutKeys`.
