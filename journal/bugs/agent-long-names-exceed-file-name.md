# Long names made an agent's rounds and revocations fail

Suspected by a model tester, and confirmed by the test. With names of 63 characters, the agent could write neither a round count nor a revocation's marker.

**Cause.** Those files are named after the hospital, the deployment, the agent and the study. With a temporary file's suffix, that exceeded 255 bytes.

**Fix.** A digest replaces a name that would be too long.

**Test.** `TestNamesOfMaximumLengthAreSupported`.
