# A test deployment kept the certificate of a replaced CA

Found by a model tester. After a CA replacement and `dev up`, `openssl verify` with `keys/hospital-0-ca.crt` refused the new `trustee-0.crt`.

**Cause.** Only the creation of a directory wrote its CA certificates. Pomona reads them from the manifest, so only other tools failed.

**Fix.** `dev up`, and `init` without `--manifest`, write them again when they reopen a directory.

**Test.** `TestOpenAsksForTheKeyOfAReplacedAuthority`.
