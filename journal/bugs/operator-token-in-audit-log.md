# Errors repeated tokens, and a key can carry one into the audit log

Found by a model tester. A malformed JSON field and a transaction's key were quoted in errors. A key with the token of another hospital's patient was accepted,
and every hospital can export it.

**Cause.** protojson and the ledger quoted their input. A key is checked only against the caller's patients.

**Fix.** The errors omit such text. From cluster version 3, the record of a transaction whose key has the form of a token has a digest of the key, salted with the
group's secret. That also covers a token that is enrolled later, or whose shard is down. The record is indexed by the digest, so retries and restores find it.
Checking the key against all patients would have let a hospital probe for tokens without a record, and refusing such keys would have refused SHA-256 hashes.

**Cost.** Errors, the audit log and the access log do not name such a key. Earlier records keep theirs, because they are chained.

**Test.** `TestJSONCodecRefusesWhatItWouldDropWithoutQuotingTokens`, `TestKeyWithPatientTokenIsRefused`, `TestKeyWithAnotherHospitalsTokenIsRedacted` and
`TestRedactedKeyKeepsItsOutcome`.

**Not fixed.** A record from before version 3 keeps its key. Changing it breaks the hash chain, so every earlier export and receipt would show a rewritten log.
The log can withhold only a prefix. Withholding it up to the last key with the form of a token would hide nearly all of it wherever one hospital
uses hashes as keys, so hospitals could not verify their own charges, and it would recall no export that they already have.
Withholding single records fails too: a hospital could not check the hash that links each to its predecessor, so it would miss a rewrite of everything before one.
It is a [stated limit](../leads-of-version-3.md#limits-that-no-design-removes).
`TestHospitalsReadNoTokenInAKeyOfSecondVersion` is the expected failure.
