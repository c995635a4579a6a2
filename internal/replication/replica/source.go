package replica

import (
	"math"
	"slices"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// sourceIdleTicks is how long a source outlives its last request. It covers the
// receiver's longest interval between requests, and its installation of a
// snapshot, during which the log that it needs next is retained.
const sourceIdleTicks = 10 * ticksPerSecond

// A receiver fetches one answer in a round trip, and needs a second snapshot if the log outgrows its retention meanwhile. So
// answers grow, and shrink only while one takes slowAnswerTicks longer than the fastest did. The receiver's timeout then
// measures a silent source, and not a slow link or a large value. A delay that every answer has, such as a round trip or a
// slow disk's, does not keep them small. Their size is between 1/minAnswerDivisor and maxAnswerFactor times MessageBytes.
const (
	fastAnswerTicks  = ticksPerSecond / 4
	slowAnswerTicks  = 2 * ticksPerSecond
	minAnswerDivisor = 128
	maxAnswerFactor  = 8
	// minAnswerBytes matters only with a tiny MessageBytes.
	minAnswerBytes = 64
)

// transferSource serves a copy of the log as it was at the first request.
type transferSource struct {
	// header holds the fields that all chunks share.
	header wire.TransferChunk
	// startIndex is at most the index after which the transfer reads the log.
	startIndex            uint64
	startTick, expiryTick int64
	isReading             bool
	latestChunk           *wire.TransferChunk
	// encodedChunk is nil unless latestChunk is being sent in parts.
	encodedChunk []byte
	// answerBytes is the intended size of the answer to the request that arrived at requestTick. That was for latestOffset.
	answerBytes  uint64
	requestTick  int64
	latestOffset uint64
	// minElapsedTicks is the shortest time from one request to the next.
	minElapsedTicks int64

	// The fields below belong to QueueTransfer while isReading is set.
	log memoryLog
	// previous precedes the entries that are left to send.
	previous wire.Position
	// snapshot is nil if no pair is left to send; nextKey is the first of those.
	snapshot   storage.Snapshot
	checkpoint storage.Checkpoint
	nextKey    []byte
	// release is nil unless latestChunk counts in the node's [TransferBudget].
	release func()
}

func (source *transferSource) releaseBudget() {
	if source.release != nil {
		source.release()
		source.release = nil
	}
}

func (source *transferSource) closeSnapshot() {
	if source.snapshot != nil {
		source.snapshot.Close()
		source.snapshot = nil
	}
}

func (replica *Replica) handleTransferRequest(sender *peer, request *wire.TransferRequest) {
	source := sender.source
	if source != nil && source.isReading {
		return
	}
	if source == nil || source.header.TransferID != request.TransferID {
		// During an installation, the disk and the memory hold different logs.
		if request.Sequence != 0 || request.Offset != 0 || replica.receiver != nil && replica.receiver.isInstalling {
			return
		}
		sender.issuedToken = replica.environment.DrawRandom()
		replica.closeSource(sender)
		source = replica.openSource(request)
		if sender.source = source; source.snapshot != nil {
			sender.snapshotBytes = 0
		}
	}
	if replica.comparison.isDiverged && source.snapshot != nil {
		replica.closeSource(sender)
		return
	}
	source.expiryTick = replica.tickCount + sourceIdleTicks
	if latest := source.latestChunk; latest == nil || !latest.IsFinal || source.encodedChunk != nil {
		// The receiver waits as long for the link to return.
		source.expiryTick += min(replica.tickCount-source.startTick, maxResumeTicks)
	}
	switch latest := source.latestChunk; {
	case latest != nil && request.Sequence == latest.Sequence:
		if request.Offset >= source.latestOffset {
			replica.adaptAnswerSize(sender, request.Offset == source.latestOffset)
			replica.sendAnswer(sender, request.Offset)
		}
	case latest == nil || request.Sequence == latest.Sequence+1 && !latest.IsFinal:
		if latest != nil && len(latest.Pairs)+len(latest.Entries) == 0 {
			// An empty chunk says nothing about the link's speed.
			source.requestTick = replica.tickCount
		} else {
			replica.adaptAnswerSize(sender, false)
		}
		source.releaseBudget()
		source.isReading, source.latestChunk, source.encodedChunk = true, nil, nil
		var chunk *wire.TransferChunk
		replica.submit(QueueTransfer, func() { chunk = replica.readWithinBudget(source, sender.nodeID, request.Sequence) }, func() {
			source.isReading, source.latestChunk = false, chunk
			if chunk != nil {
				for _, pair := range chunk.Pairs {
					sender.snapshotBytes += uint64(len(pair.Key) + len(pair.Value))
				}
				replica.sendAnswer(sender, 0)
			} else {
				replica.closeSource(sender)
			}
		})
	}
}

// readWithinBudget runs on QueueTransfer. While the node's budget is exhausted, it returns an empty chunk, so that the receiver's
// timeout still measures only a silent source. The last few entries do not wait: their group may have no quorum without them.
func (replica *Replica) readWithinBudget(source *transferSource, nodeID, sequence uint64) (chunk *wire.TransferChunk) {
	if source.snapshot != nil && sequence == 0 {
		// A second source may answer this request again, and a receiver of version 4 accepts both. So the budget must not change the chunk.
		return source.startChunk(replica.group, sequence)
	}
	if replica.transferBudget == nil || source.isNearEnd(replica.limits.MessageBytes) {
		return source.readChunk(replica.storage, replica.group, sequence, source.answerBytes)
	}
	source.release = replica.transferBudget.RunRead(nodeID, func() int {
		if chunk = source.readChunk(replica.storage, replica.group, sequence, source.answerBytes); chunk == nil {
			return 0
		}
		return (&wire.Message{Body: chunk}).EstimateSize()
	})
	if source.release == nil {
		return source.startChunk(replica.group, sequence)
	} else if chunk != nil && chunk.IsFinal {
		// No request confirms the last chunk.
		source.releaseBudget()
	}
	return chunk
}

// isNearEnd reports whether the rest of the transfer is in memory, and has at most maxBytes.
func (source *transferSource) isNearEnd(maxBytes uint64) bool {
	return source.snapshot == nil && source.previous.Index >= source.log.previous.Index &&
		source.log.countBytes(source.previous.Index, source.header.Last.Index) <= maxBytes
}

// adaptAnswerSize handles a request, which repeats the last one if that one's answer is late or lost.
func (replica *Replica) adaptAnswerSize(receiver *peer, isRepeated bool) {
	source := receiver.source
	elapsedTicks := replica.tickCount - source.requestTick
	if !isRepeated && source.latestChunk != nil {
		source.minElapsedTicks, source.requestTick = min(source.minElapsedTicks, elapsedTicks), replica.tickCount
	}
	switch {
	case isRepeated || elapsedTicks-source.minElapsedTicks > slowAnswerTicks:
		source.answerBytes /= 2
	case elapsedTicks <= fastAnswerTicks:
		source.answerBytes *= 4
	default:
		// The receiver repeats a request after twice the last answer's time.
		source.answerBytes += source.answerBytes / 2
	}
	messageBytes := replica.limits.MessageBytes
	source.answerBytes = min(max(source.answerBytes, messageBytes/minAnswerDivisor, minAnswerBytes), replica.limits.GetMaxChunkBytes())
}

// sendAnswer sends the latest chunk from offset on: all of it, unless that is over twice answerBytes.
func (replica *Replica) sendAnswer(receiver *peer, offset uint64) {
	source := receiver.source
	chunk := source.latestChunk
	if source.latestOffset = offset; offset == 0 && (replica.environment.GetClusterVersion() < clusterversion.Fourth ||
		uint64((&wire.Message{Body: chunk}).EstimateSize()) <= 2*source.answerBytes) {
		replica.sendThroughRelay(receiver.requestRelayID, receiver.nodeID, chunk)
		return
	}
	if source.encodedChunk == nil {
		source.encodedChunk = wire.EncodeChunk(chunk)
	}
	chunkBytes := uint64(len(source.encodedChunk))
	data := source.encodedChunk[min(offset, chunkBytes):]
	if uint64(len(data)) > 2*source.answerBytes {
		data = data[:source.answerBytes]
	}
	if len(data) > 0 {
		replica.sendThroughRelay(receiver.requestRelayID, receiver.nodeID,
			&wire.TransferPart{TransferID: chunk.TransferID, Sequence: chunk.Sequence, Offset: offset, ChunkBytes: chunkBytes, Data: data})
	}
}

func (replica *Replica) openSource(request *wire.TransferRequest) *transferSource {
	source := &transferSource{log: replica.log, header: wire.TransferChunk{
		TransferID:  request.TransferID,
		Term:        replica.hardState.Term,
		CommitIndex: replica.hardState.CommitIndex,
		Last:        replica.log.getLast(),
	}}
	source.startTick, source.requestTick, source.minElapsedTicks = replica.tickCount, replica.tickCount, math.MaxInt32
	// Logs that share a position agree up to it, and all agree on what is committed.
	if replica.log.contains(request.Last) {
		source.previous = request.Last
	} else if committed, found := replica.findRetainedPosition(request.CommitIndex); found {
		source.previous = committed
	} else {
		source.previous, source.snapshot = replica.checkpoint.Position, replica.disk.OpenSnapshot()
	}
	source.startIndex = source.previous.Index
	return source
}

// findRetainedPosition returns the position at index, if the memory or the disk has all later entries.
func (replica *Replica) findRetainedPosition(index uint64) (wire.Position, bool) {
	if index >= replica.retention.getDiskStart().Index && index < replica.log.previous.Index {
		return replica.storage.Log.GetPosition(uint32(replica.group), index)
	}
	return replica.log.getPosition(index)
}

// startChunk returns the next chunk without any pair or entry.
func (source *transferSource) startChunk(group storage.Group, sequence uint64) *wire.TransferChunk {
	chunk := source.header
	if source.snapshot != nil && sequence == 0 {
		// The disk's checkpoint can be newer than the replica knew, but the log
		// contains it: only applied entries are checkpointed.
		source.checkpoint = group.ReadCheckpoint(source.snapshot)
		source.previous, chunk.SnapshotMembership = source.checkpoint.Position, source.checkpoint.Membership
	}
	chunk.Sequence, chunk.Previous = sequence, source.previous
	return &chunk
}

// readChunk returns nil if the disk has dropped the next entry.
func (source *transferSource) readChunk(
	engine *storage.Engine, group storage.Group, sequence, maxBytes uint64,
) *wire.TransferChunk {
	chunk := source.startChunk(group, sequence)
	if source.snapshot != nil {
		chunk.Pairs = source.readPairs(group, maxBytes)
		return chunk
	}
	if memoryStart := source.log.previous.Index; source.previous.Index >= memoryStart {
		chunk.Entries = source.log.getEntries(source.previous.Index, chunk.Last.Index, maxBytes)
	} else if chunk.Entries = engine.ReadEntries(group, source.previous.Index, memoryStart, maxBytes); len(chunk.Entries) == 0 {
		// The entries that have left the memory are committed, so they can be dropped but not replaced.
		return nil
	}
	if count := len(chunk.Entries); count > 0 {
		source.previous = wire.GetPosition(chunk.Entries[count-1])
	}
	if chunk.IsFinal = source.previous == chunk.Last; chunk.IsFinal {
		source.log = memoryLog{}
	}
	return chunk
}

func (source *transferSource) readPairs(group storage.Group, maxBytes uint64) []wire.Pair {
	const pairOverheadBytes = 16
	var pairs []wire.Pair
	var size uint64
	group.OpenKeySpace(source.snapshot, source.checkpoint.Generation).Scan(source.nextKey, nil, func(key, value []byte) bool {
		pairs = append(pairs, wire.Pair{Key: key, Value: value})
		size += uint64(pairOverheadBytes + len(key) + len(value))
		return size < maxBytes
	})
	if size < maxBytes {
		source.closeSnapshot()
	} else {
		source.nextKey = append(slices.Clone(pairs[len(pairs)-1].Key), 0)
	}
	return pairs
}

func (replica *Replica) closeSource(peer *peer) {
	if peer.source != nil {
		peer.source.closeSnapshot()
		peer.source.releaseBudget()
		peer.source = nil
	}
}

func (replica *Replica) tickSources() {
	for _, peer := range replica.peers {
		if source := peer.source; source != nil && !source.isReading && replica.tickCount >= source.expiryTick {
			replica.closeSource(peer)
		} else if source != nil && !source.isReading && replica.tickCount >= source.requestTick+transferTimeoutTicks {
			// The receiver may have restarted, and its new transfers must not wait until this one expires.
			source.releaseBudget()
		}
		if peer.source == nil {
			peer.snapshotBytes = 0
		}
	}
}
