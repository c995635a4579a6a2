# A Go program without an approval could not be revoked

Found by a model tester.

- **How it showed:** `agent revoke` said that the study is not approved, and the program trained in all remaining rounds.
- **Cause:** A revocation was written and read only for a study with a record, which the library does not need.
- **Fix:** The revocation's marker is written and read without a record too. `agent approve` removes it.
- **Cost:** The command says that it took effect, but still exits with 1. It needs no cluster, so it cannot tell this use from a mistyped name.
- **Test:** `TestStudyWithoutApprovalIsRevoked`.
