# A link that was cut in one direction denied the patients of a healthy shard

Found by a model tester.

**How it showed.** One node's connections to another were blocked, and the opposite ones worked. Every 7.5 s, a reservation at the second node took 2.2 to 3.6 s,
where a shard has 3 s. The tester saw denials. The reproduction showed the stalls, and a `status` without leaders during each.

**Cause.** A small call's result uses the connection that the leader opens. After 2 s of silence the router used RPCs, but only for 5 s, and then lost the next calls too.

**Fix.** A silent node is called by RPC until it answers an inquiry. Silence is detected after 1 s, and the search for a proxy starts after 0.75 s instead of 1.75,
so the calls that meet a new cut lose about 1.3 s.

**Cost.** A node that stalls for 1 s has its waiting calls repeated. A round that waits only 1 s for a shard, as those of the shortest periods do, can still omit it when the cut begins.

**Test.** `TestSilentNodeIsCalledByRPCUntilItAnswersADatagram`.
