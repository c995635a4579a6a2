# `audit verify --live` accepted an erased log that called its records restricted

Found by a model tester, with a mock of a dishonest ledger. The command said that the log continues the copy, also to an auditor.

**Cause.** For a restricted record, the verifier took the ledger's word for the comparison, and the ledger states which records are restricted.

**Fix.** The command fails if the copy ends among restricted records, and for an auditor if the ledger restricts any.

**Cost.** Only an auditor can compare a copy of version 1 with the cluster.

**Test.** `TestLogVerifiesAcrossTheSaltKey`.
