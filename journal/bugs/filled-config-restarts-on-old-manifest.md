# A `Config` that a program fills in restarted on an old manifest

Found by a model that read the manual's caveats. Until its first poll, the program trusted parties that it had seen revoked.

**Cause.** Only `LoadConfig` had a file for newer manifests.

**Fix.** An Agent or Ledger stores them with its account or receipts, and starts from the stored one. A damaged or diverging file is an error.

**Test.** `TestFilledConfigRestartsOnTheNewestManifest`.
