# A relay's test raced with the end of its attempt

Found by CI. In `TestRelayOnCluster/killed_while_forwarding`, one `Send` failed with "is not in progress".

**Cause.** The proxy still delivers the killed relay's sum, which can complete the attempt before a client's direct upload arrives. The relay's confirmation is lost,
and the aggregator keeps no ended attempt, so `Send` cannot learn that the update is in the sum. The test required a confirmation for every client.

**Fix.** One client without a relay uploads last, which keeps the attempt open. The sum still races with the direct uploads, and the assertions are unchanged.
