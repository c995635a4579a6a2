# A corrupt round count made a revocation fail

Found by a model tester. With a truncated `.rounds` file, `agent revoke`, `approve` and `approvals` all failed.

**Cause.** Each first reads the record with its count, and returned any error.

**Fix.** A corrupt count suspends the approval, and an approval or a revocation rewrites it. After any other failed read, `revoke` writes its marker and reports both facts.

**Tests.** `TestCorruptRoundCountSuspendsTheApproval` and `TestStudyWithUnreadableRecordIsRevoked`.
