# A replica installed a snapshot that lacked keys

The simulation found it, in one of 100,000 seeds: 81972 of `TestReplicationIsSafeAndLiveUnderCleanStops`, at de642cb6. The installed key space lacked its first two keys. It was not seen on real processes.

**Cause.** A receiver accepts any chunk with the awaited transfer ID and sequence number, and a chunk of pairs does not say where it starts. The receiver's first chunk was empty, as the answer is while the node's budget for transfers is exhausted,
and its later chunks began at the third key. The source had restarted, and a repeated request had opened that transfer again, with the first two keys in its own first chunk.
The budget, which no release has, made this likely enough to find. Before it, two sources could differ only from the second chunk on, through the adaptive size of an answer.

**Partial fix.** A source opens each of a peer's last 16 transfers only once. And a snapshot's first chunk never has pairs, because a restarted source, which remembers nothing, can be asked for it again.

**Cost.** One more round trip for each snapshot. A receiver whose source has closed waits for its timeout, and then starts a new transfer.

**Open.** A model tester showed in a scripted test that the mixture remains possible from the second chunk on, if the source restarts and then gets a delayed copy of the first request. The snapshot then lacked 8 keys.
That request must arrive after a later one, which on real processes probably needs a stalled relay. By reading, two sources can also mix a snapshot's header with a copy of the log, or the parts of one chunk.
Opening a source only for a request that echoes this incarnation's token would close the first case. A source's nonce in each chunk and part would close all, and changes the wire format. Neither is tried.

Tests: `TestSnapshotRequestHasOnlyOneAnswer`, and `TestRestartedSourceOmitsNoSnapshotKeys`, which is expected to fail.
