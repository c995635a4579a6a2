# A Go agent that shared a `Deployment` ignored `agent revoke`

Found by a model tester. The second agent of a process was charged in all 8 rounds after its revocation.

**Cause.** Only the `Deployment` referred to the configuration file, so replacing it lost the approvals.

**Fix.** `LoadConfig` also stores them in the `Config` (`TestSharedDeploymentKeepsRevocations`).

**Certificates.** Only the files of the shared `Deployment` were watched, so another agent read a renewed certificate only at a restart. Each such agent
now watches its own files too, at three `stat` calls every 2 s (`TestSharedDeploymentReloadsCertificates`).
