# Errors repeated tokens, and a key can carry one into the audit log

Found by a model tester. A malformed JSON field and a transaction's key were quoted in errors. A key with the token of another hospital's patient was accepted,
and every hospital can export it.

**Cause.** protojson and the ledger quoted their input. A key is checked only against the caller's patients.

**Fix.** The errors omit such text. The key remains open: checking it against all patients would let a hospital probe for tokens without a record, and refusing
every key with the form of a token would refuse SHA-256 hashes, which are common keys. A salted digest in place of the key would fix it, and changes the format
of the audit log.

**Cost.** Errors about a transaction do not name a key that has the form of a token.

**Test.** `TestJSONCodecRefusesWhatItWouldDropWithoutQuotingTokens` and `TestKeyWithPatientTokenIsRefused`. `TestKeyWithAnotherHospitalsTokenIsRefused` is
expected to fail.
