# After a restore, a new node was refused as one of version 1

Found by a model tester, who followed the steps for adding a node.

**Cause.** `pomona init` wrote the new node's file without `restore_id`. Such a node denies its peers' paths, as version 1 does.

**Fix.** A new node gets the newest `restore_id` of the other nodes' files in the directory. The refusal names both causes.

**Test.** `TestRepeatedInitGivesANewNodeTheRestoreID`.
