# Four faults of the new `status`

A model tester found these in the fixes for [a stalled disk](status-passes-stalled-disk.md), [a minority's view](minority-status-advises-restore.md) and [the advised excuse](advised-excuse-awaits-absent-node.md).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--wait` passed a replica that was over 20 s behind on a slow link. | Its delay fell to zero after each sampled entry, and some poll saw that. | The delay is at least that of the previous sample. | `TestLaggingVoterHasADelayJustAfterItsAcknowledgement` |
| With one stalled disk and one cut link, one `status` in three said "ready" while nothing committed. | The answering node reached the leader only through a proxy, and so lacked its delays. | The library takes each group's longest delay from all answers. | `TestStatusHasTheDelaysThatOnlyAnotherNodeKnows` |
| With no link between nine nodes, `status` said that no node had answered. This was a regression. | It asked the sides in turn, for 2.5 s each. | It asks eight at a time. At its deadline, a node whose address answers counts as cut off. | `TestStatusAtItsDeadlineCountsTheUnaskedNodesAsCutOff` |
| With two absent nodes, of which one had restarted, the advised excuse did not end the wait. | The excuse makes every absent voter count, so the recovery then awaited the other one. | The advice names that node too. | `TestAdviceForAGroupWithoutALeader` |

`agent check` still takes one connected node's answer, so it could miss the second case, [until that node asked through others](cut-link-replaces-healthy-node.md).
