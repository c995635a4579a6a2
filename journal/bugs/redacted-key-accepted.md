# A log's redacted key was accepted as a transaction's key

Found by a model that read the code.

**Cause.** A record is indexed by its redacted key, but a call is routed by its own. A call with the redacted key therefore reached the original
transaction's record if both keys had the same group. Otherwise it found nothing, or opened a second transaction with the same key in the logs.

**Fix.** Every call refuses a key of `redacted:` and 32 hexadecimal digits.

**Test.** `TestRedactedKeyIsRefused`.
