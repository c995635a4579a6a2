# A replica installed a snapshot that lacked keys

The simulation found it, in one of 100,000 seeds: 81972 of `TestReplicationIsSafeAndLiveUnderCleanStops`, at de642cb6. The installed key space lacked its first two keys. It was not seen on real processes.

**Cause.** A receiver accepts any chunk with the awaited transfer ID and sequence number, and a chunk of pairs does not say where it starts. The receiver's first chunk was empty, as the answer is while the node's budget for transfers is exhausted,
and its later chunks began at the third key. So a second source of that transfer, opened by a repeated request, must have sent the first two keys in its own first chunk. The chunks show that; we did not trace the source.
The budget, which no release has, made this likely enough to find. Before it, two sources could differ only from the second chunk on, through the adaptive size of an answer.

**Fix.** A source opens each of a peer's last 16 transfers only once. And a snapshot's first chunk never has pairs, because a restarted source, which remembers nothing, can be asked for it again.

**Cost.** One more round trip for each snapshot. A receiver whose source has closed waits for its timeout, and then starts a new transfer.

**Not done.** A chunk that names its first key would let the receiver check this itself, but changes the wire format.

Test: `TestSnapshotRequestHasOnlyOneAnswer`.
