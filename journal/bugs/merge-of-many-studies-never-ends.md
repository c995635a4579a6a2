# A merge of tokens that shared many studies never ended between sites

- **Found by:** a model tester, with 400 shared studies and nodes 70 ms apart.
- **How it showed:** Each `patients merge` failed after 30 s, and the person stayed denied.
- **Cause:** The merge read each shared study's specification in a call of its own, in sequence, and kept no progress.
- **Fix:** It reads 128 studies in one round trip, and follows their delegations together.
- **Tests:** `TestSharedStudiesAreReadTogether`
