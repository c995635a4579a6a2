# An overridden address made a restore forget another node's removal

- **Found by:** A model tester.
- **How it showed:** `restore apply` succeeded, and the nodes waited for the removed one without end.
- **Cause:** Any address that differed from the catalog's counted as a list that was edited for new machines.
- **Fix:** A list that still has every member, and a removed node at its own address, is not edited. The members are restored at their listed addresses.
- **Tests:** `TestRestoredNodesFollowAReplacement`
