# Nodes with different user IDs could not share a directory

- **Found by:** a model tester.
- **How it showed:** With the shipped systemd users and a directory of mode 2770, the first writer owned every collection, and the other nodes got "permission denied".
- **Cause:** Collections and objects were always private to their writer.
- **Fix:** In a directory that has the setgid bit and full access for its group, they are open to that group. Any other directory stays private.
- **Rejected:** A fixed user ID can collide with a machine's own users, and does not help an existing installation.
- **Review:** A second model tester found that the manual's steps left existing collections without the setgid bit, which only their owner may set. The steps now set it.
  It also found that root's objects locked out an owner outside the group. Root now gives them to that owner, as in a private directory (`TestRootWritesObjectsForTheStoresOwner`).
- **Test:** `TestObjectsOfASharedDirectoryAreOpenToItsGroup`.
