# Replacing a server's key removed its host names

Found by a model tester. After the documented commands, a tool that checks host names would refuse the node.

**Cause.** `certificate request` took hosts only from `--host`.

**Fix.** They default to those of the same principal's certificate at that path.

**Test.** `TestReplacedKeyKeepsTheCertificatesHosts`.
