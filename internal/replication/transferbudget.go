package replication

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A node that returns asks for all of its groups at once. Answering them all would take a source's memory, cores, disk and link
// from the commands that callers wait for.
const (
	// maxTransferReadCount bounds a node's concurrent reads for all peers.
	maxTransferReadCount = 2
	// The chunks that one peer has not confirmed take the memory of maxHeldChunkCount of the largest size.
	maxHeldChunkCount = 4
	// transferBytesPerSecond, for each peer, is four times the growth of a node's log in the largest documented deployment.
	transferBytesPerSecond = 128 << 20
	// maxTransferWait is half of the time after which a receiver repeats its request.
	maxTransferWait = 500 * time.Millisecond
)

// transferBudget implements [replica.TransferBudget]. Each peer has its own, so one behind a slow link delays no other.
type transferBudget struct {
	// maxChunkBytes is reserved for each read, whose size is unknown. A chunk that a large value makes larger counts as that much.
	maxChunkBytes int64
	// reads has an element for each read in progress.
	reads chan struct{}
	// After close, every read is refused at once. A host stops its replicas in turn, and each would otherwise wait for its read.
	ctx   context.Context
	close context.CancelFunc

	mutex     sync.Mutex // guards peersByID, and each nextSendTime
	peersByID map[uint64]*peerBudget
}

type peerBudget struct {
	heldBytes    *semaphore.Weighted
	nextSendTime time.Time
}

func newTransferBudget(maxChunkBytes uint64) *transferBudget {
	ctx, cancel := context.WithCancel(context.Background())
	return &transferBudget{
		ctx: ctx, close: cancel,
		maxChunkBytes: int64(maxChunkBytes), reads: make(chan struct{}, maxTransferReadCount), peersByID: map[uint64]*peerBudget{},
	}
}

func (budget *transferBudget) getPeer(nodeID uint64) *peerBudget {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if budget.peersByID[nodeID] == nil {
		budget.peersByID[nodeID] = &peerBudget{heldBytes: semaphore.NewWeighted(maxHeldChunkCount * budget.maxChunkBytes)}
	}
	return budget.peersByID[nodeID]
}

func (budget *transferBudget) RunRead(nodeID uint64, read func() (chunkBytes int)) (release func()) {
	ctx, cancel := context.WithTimeout(budget.ctx, maxTransferWait)
	defer cancel()
	peer := budget.getPeer(nodeID)
	if peer.heldBytes.Acquire(ctx, budget.maxChunkBytes) != nil {
		return nil
	}
	chunkBytes := min(int64(budget.runInSlot(read)), budget.maxChunkBytes)
	peer.heldBytes.Release(budget.maxChunkBytes - chunkBytes)
	time.Sleep(time.Until(budget.scheduleSend(peer, chunkBytes)))
	return func() { peer.heldBytes.Release(chunkBytes) }
}

func (budget *transferBudget) runInSlot(read func() int) int {
	budget.reads <- struct{}{}
	defer func() { <-budget.reads }()
	return read()
}

// scheduleSend returns the time at which the earlier chunks have used up their share of transferBytesPerSecond.
func (budget *transferBudget) scheduleSend(peer *peerBudget, chunkBytes int64) time.Time {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	sendTime := time.Now()
	if sendTime.Before(peer.nextSendTime) {
		sendTime = peer.nextSendTime
	}
	peer.nextSendTime = sendTime.Add(time.Duration(chunkBytes) * time.Second / transferBytesPerSecond)
	return sendTime
}
