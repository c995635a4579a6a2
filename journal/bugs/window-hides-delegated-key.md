# The first group's window hid a transaction of an added group

- **Found by:** a model tester.
- **How it showed:** After `add-groups`, a transaction with a UUIDv7 key was reserved in an added group. Seconds later, another node said that it did not exist, and its commit failed.
- **Cause:** A group kept every key that its time refused, so that a dropped key could not open in an added group. That bound rises with each drop, so the first group took back keys that it had delegated.
- **Fix:** A group stores the bound with each delegation, and uses that for the keys that hash elsewhere. If it later drops such a key that is not older, it keeps its digest. So no key changes its group.
- **Rejected:** Asking the later groups first for an old key, and refusing only its opening. A key's owner would still depend on the time, and each caller would need the exception.
- **Cost:** After each growth, one digest for each key in the window that hashes to an added group.
- **Test:** `TestDropChangesNoKeysOwner`.
