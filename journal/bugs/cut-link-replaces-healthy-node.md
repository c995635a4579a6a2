# One cut link replaced a healthy node, and hid a stalled group from `agent check`

- **Found by:** a model tester.
- **How it showed:** A node that only the catalog's leader could not reach lost all of its replicas after `replace_after_s`, and was drained. And a node that reached a leader only through a proxy
  answered `agent check` with "ready" while that group could not commit.
- **Cause:** Calls pass through proxies, but a survey of the nodes was only direct. So its silence counted as a dead node in the first case, and as no delay in the second.
- **Fix:** A node can ask up to eight of those that it reaches to describe the others. The catalog's leader counts `replace_after_s` only while none of them gets an answer. A status fetches the delays of a leader that way.
- **Rejected:** Making every survey indirect. `status` would no longer name a cut link, the planner would give replicas to a node that their leader cannot reach, and each status would take 1.5 s longer while a node is silent.
- **Cost:** While a node is missing, each survey of the planner makes up to eight more calls, and lasts up to 2 s longer. A node of version 4 is no proxy.
- **Tests:** `TestNodeThatOthersReachIsNotReplaced` and `TestNodeReportsTheDelaysOfALeaderBehindACutLink`.
