# Patients of an earlier release's restore were denied as those of version 1

- **Found by:** a model tester.
- **How it showed:** A ledger that began at version 3 was restored by that release, and upgraded. The patients whom the restore had enrolled awaited the operator.
- **Cause:** Such a restore writes neither a hospital nor an access record, like the operator's enrollment at version 1.
- **Fix:** The catalog has evidence that the shard lacks: every later version stores a policy's initial ceiling, and a patient keeps the first policy. After a shard has entered
  version 5, its leader frees the operator's patients whose policy has one. That is every patient of a ledger that began after version 1.
- **Open:** Under a policy of version 1, no fix is safe. The operator enrolls a token at version 1 and a restore has an empty gap, or the restore enrolls that token: the
  slot, the gap's record and the access log are the same, and in the first history a dropped value has no bound. A guess from the slots let patients overspend.
- **Tests:** `TestPatientOfAnEarlierReleasesRestoreAwaitsNoRestatement`. `TestRestoredPatientUnderAFirstVersionPolicyAwaitsNoRestatement` is the expected failure.
