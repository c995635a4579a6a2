# A Go agent that shared a `Deployment` ignored `agent revoke`

Found by a model tester. The second agent of a process was charged in all 8 rounds after its revocation.

**Cause.** Only the `Deployment` referred to the configuration file, so replacing it lost the approvals.

**Fix.** `LoadConfig` also stores them in the `Config` (`TestSharedDeploymentKeepsRevocations`).

**Open.** Only the files of the shared `Deployment` are watched, so another agent reads a renewed certificate only at a restart. A watcher for each
agent is untried. `TestSharedDeploymentReloadsCertificates` is expected to fail.
