# `pomona init` accepted 16 trustees

Found by a model tester. It wrote a deployment in which no trustee or aggregator started.

**Cause.** Manifests allowed 253 trustees, and rounds 13.

**Fix.** `identity.MaxTrusteeCount` bounds every new manifest and every round. Reading keeps the larger bound, so that a chain that began
with 16 and shrank still opens.

**Cost.** None.

**Test.** `init.txtar`.
