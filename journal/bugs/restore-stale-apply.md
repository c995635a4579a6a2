# `restore apply` rolled the ledger back to a spent restore

Found by a model tester. After a second loss, the old `restore_id` gave a healthy cluster without the later spend and withdrawals.

**Cause.** `apply` checked only that the ID named a prepared restore.

**Fix.** It refuses unless that is the newest index, and records each node in `applied/`. It refuses a node that has such a record, and one
with other first nodes.

**Cost.** `apply` needs write access to the repository.

**Test.** `TestRestoresFormOneChain`.
