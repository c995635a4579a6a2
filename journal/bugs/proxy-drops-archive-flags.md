# A call behind a cut link lost its flags for the archive

A model tester found two cases, both also in version 4. Each needs a cut link between the called node and the leader.

- A sampled transaction was acknowledged before it was archived. After a restore, the merge of its two tokens left 99.6% of the allowance instead of none.
- During an outage of the archive, a duplicate's withdrawal never reached the kept token, which was charged afterwards.

`serveAsProxy` rebuilt the call and its result field by field, and lacked `is_sampled`, `is_paced` and `is_unarchived`. It now copies both messages whole. No other place rebuilds either.

Test: `TestProxyKeepsEveryFieldOfACallAndItsResult`.
