# A ceiling on one study or transaction

A study's `max_allowance_share` was the researcher's own choice, and a direct transaction had no limit, so either could spend
99.8% of a lifetime allowance. Each policy now has a ceiling that only the operator changes. The options were compared by
reasoning; none was timed.

| Question | Rejected | Chosen |
| --- | --- | --- |
| A study asks for more than a ceiling | Refuse it. A study names no policy, so one strict policy would block every study, and a study that asks for 1 and spends 5% would break. | The lower of the two shares, for each policy. `study create` prints how many rounds fit, and is refused only if no ceiling admits one: its trainers would wait indefinitely. |
| Where the ceiling is stored | In the shards' copies of the policy. A change would be a command to every shard. | In the catalog. The node that opens an attempt already computes its limits, so no decision of a state machine changes. |
| How a study keeps its share | A running maximum in the decision group. It cannot tell a study from before ceilings from one that has not yet met a policy. | The study stores the ceilings at its creation. For a later policy it uses that policy's initial ceiling, which is 1 for a policy from before ceilings. |
| The operator raises a ceiling | Apply it to new studies only. A study that paused one round short would have spent its share for nothing. | It applies to existing studies too, up to the share that hospitals approved. |

Nodes used to order copies of the policy list by length. They now add each policy's count of updates.

## A repeated reservation

After a commit, a repeated reservation returned the outcome with no denied positions, so a caller that restarted used
withdrawn patients. Returning the first answer would need every admitted set on disk for good, and would let that caller
publish a second result, with fresh noise, for one charge. It is an error instead, as after a release or an expiry.
