# A restore refused a replacement node

Found by a model tester. `restore apply` called the node a standby, so the cluster could not be restored as the manual says.

**Cause.** `pomona init` lists every later node as a standby. `apply` corrected that only if the backup had the replacement and the list
still had the replaced node.

**Fix.** The receipt of an accepted change of the nodes has the request, and `prepare` replays those of the gap. It also checks that the
added nodes have stopped. After any removal, a member that is listed as a standby makes `apply` restore the lost cluster's members.

**Cost.** A replacement in the gap under version 2 has no receipt. The refusal then says how to edit the list.

**Test.** `TestRestoreAcceptsAReplacementNode` and `TestRestoredNodesFollowAReplacement`.
