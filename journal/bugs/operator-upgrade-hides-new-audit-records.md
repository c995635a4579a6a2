# A late release hid earlier audit records from hospitals

Found by a model tester.

- **How it showed:** Releasing a round that version 1 had charged removed the 20 transactions in between from a hospital's export.
- **Cause:** The release record repeated its commit's unsalted digests, so the restricted prefix was extended over it.
- **Fix:** From cluster version 3 that record salts them. The verifier accepts another `charges_sha256` only if the separator lies between the two
  records.
- **Cost:** An auditor needs this release's `audit verify` for such a log.
- **Test:** `TestReleaseOfAnUnsaltedChargeRestrictsNoFurtherRecord`.
