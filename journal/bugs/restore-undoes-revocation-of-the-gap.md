# A restore undid a revocation that followed the backup

Found by a model tester. A hospital published the manifest, and the operator's file stayed behind. The restored ledger reported that it was ready, and
the revoked principal withdrew a patient.

**Cause.** A publication had no receipt, so `prepare` knew only the backup's manifest and the operator's.

**Fix.** The publisher and the answering node each write the manifest as a receipt, and `prepare` adopts the newest before it reads any other evidence.
The node also writes one if a call fails after putting a manifest into force. The publisher does not, because it may then abandon that manifest.

**Cost.** `manifest publish` needs a writable `receipt_directory`.

**Test.** `TestRestoreKeepsARevocationOfTheGap`.
