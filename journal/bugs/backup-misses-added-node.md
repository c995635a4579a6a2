# A backup failed because it did not know an added node

Found by a model tester. After `node replace`, `backup create` failed while its own node had lost its disk, because the new node led a group.

**Cause.** It took the nodes from the local `placement.cache`, or else from the configuration.

**Fix.** If none of those exports a group, it asks them for the other members, and, as a second model tester's case needed, for new addresses.

**Cost.** Each further pass takes up to 2 s longer for each silent node.

**Tests.** `TestBackupFindsLeadersThatItsConfigurationLacks` and `TestBackupFindsTheNewAddressOfANode`.
