# A replica installed a snapshot that lacked keys

The simulation found it, in one of 100,000 seeds: 81972 of `TestReplicationIsSafeAndLiveUnderCleanStops`, at de642cb6. The installed key space lacked its first two keys. It was not seen on real processes.

**Cause.** A receiver accepted any chunk with the awaited transfer ID and sequence number, and a chunk of pairs does not say where it starts. The receiver's first chunk was empty, as the answer is while the node's budget for transfers is exhausted,
and its later chunks began at the third key. The source had restarted, and a repeated request had opened that transfer again, with the first two keys in its own first chunk.
The budget, which no release has, made this likely enough to find. Before it, two sources could differ only from the second chunk on, through the adaptive size of an answer.

**What failed.** The first fix had a source open each of a peer's last 16 transfers only once, and leave a snapshot's first chunk without pairs. A model tester showed in a scripted test that the mixture remained possible
from the second chunk on, if the source restarts and then gets a delayed copy of the first request. The snapshot then lacked 8 keys. By reading, two sources could also mix a snapshot's header with a copy of the log, or the parts of one chunk.
No memory of the source can close these, because a restart erases it.

**Fix.** The receiver checks that all answers come from one source. Every message already has the token that fences a peer's earlier incarnations. A replica now draws a new one whenever it opens a source,
and the receiver aborts a transfer whose token changes. A nonce in each chunk would do the same, but changes the wire format. The list of served transfers is gone.
The first chunk stays without pairs, because a receiver of version 4 checks no token, and the budget would otherwise expose it during an upgrade.

**Cost.** One more round trip for each snapshot. A stray first request fences the few Raft messages that its sender has in flight, which Raft repeats.
A receiver of version 4 stays exposed from the second chunk on, as it is to a source of its own version, if first requests are reordered before it is upgraded.

Tests: `TestReopenedSourceOmitsNoSnapshotKeys`, `TestPartsOfTwoSourcesFormNoChunk` and `TestSnapshotRequestHasOnlyOneAnswer`. The first fails without the new token, and the first two without the check.
