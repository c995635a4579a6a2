# A node never recovered once its configured peers were replaced

Found by a model tester. With an empty or old disk, the oldest node of a renewed cluster had no address of any current node.

**Cause.** The placement was only pulled, from the nodes of a node's own cache and configuration.

**Fix.** A polled node that is behind its caller says so, and the caller sends its placement. Every node polls random members, so that takes a few
seconds. It costs one more call for each such poll.

**Test.** `TestNodeRecoversAfterItsConfiguredPeersAreReplaced`.
