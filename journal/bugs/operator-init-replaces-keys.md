# Repeating `pomona init` replaced keys

Found by a model tester. After a node was added, the operator's directory held new certificates for the users and aggregators, so a
revocation drafted from it missed the deployed key.

**Cause.** `init` used the writer of `dev up`, which always generates a key. `agent init` and `certificate issue` also overwrote a
certificate whose key was still valid.

**Fix.** `init` creates a key or a certificate only if it is missing. `agent init` renews the existing key's certificate unless it has
`--replace-key`. A certificate that gives way to another key's is copied to the subdirectory `replaced`.

**Cost.** `init` syncs each file that it writes, and no longer renews certificates as a side effect.

**Test.** `TestRepeatedInitKeepsKeysAndCertificates`, `identity.txtar` and `agent.txtar`.
