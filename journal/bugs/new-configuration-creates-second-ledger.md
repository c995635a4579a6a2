# New configuration files created a second ledger

Found by a model, while it fixed [a repeated `ledger init`](known-ledger-init-repeated.md). Nodes whose configuration listed no running node of the
ledger formed another, in which a hospital spent a patient's whole allowance again.

**Cause.** Only ledger nodes knew the ledger's identity, and these had no node to ask.

**Fix.** Callers are the only parties that see both ledgers. Each stores the identity of the first that answers it, and sends it with every call. A node of
another ledger refuses the call before any effect, unless a later restore created that ledger. So a majority that a restore has replaced also loses each caller
that has used the restored ledger. A ledger without a policy is not pinned, so an operator can still start over.

**What remains.** A caller that has never used the first ledger, or has lost its file, or sends no header (an earlier release, or the raw API), is served by the
second. Then no party to the call has any trace of the first ledger, so none can refuse. A round also needs 2f + 1 such trustees. A second ledger does not stop
when it meets a caller of the first, because the first would have to do the same, and any caller could then stop it. The manifest cannot name the ledger:
it is signed before the ledger exists, and a restore would need the trustees' signatures.

**Cost.** One header in each call, and one file beside each manifest file. A caller that has used a rehearsed restore must delete that file.

**Replaced in version 4** by [the ledger's ID in the manifest](../one-ledger.md), which also covers new callers. The sentence above that the manifest
cannot name the ledger was wrong: a successor can, and a restore keeps the ID.
