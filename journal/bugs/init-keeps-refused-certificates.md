# `pomona init` succeeded with certificates that its manifest refuses

Found by a model tester. After the operator's CA was replaced, `init` exited with 0, and no configuration loaded.

**Cause.** It kept each existing certificate without checking its issuer.

**Fix.** It writes its files, and then fails with a list of those certificates. It does not certify their keys again, because those may have been stolen with the CA's.

**Test.** `TestRepeatedInitReportsCertificatesOfAReplacedAuthority`.
