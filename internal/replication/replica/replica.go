// Package replica is the deterministic core of one replica of a Raft group. It
// has no goroutine, clock or socket, so a simulation runs the same code as a
// node.
//
// The caller must:
//
//  1. call all methods from one thread, except [Replica.ReadMachine];
//  2. call [Replica.Tick] every [TickInterval], [Replica.Step] for each message,
//     and the done function of each finished task;
//  3. call [Replica.Flush] after one or several other calls. What arrives
//     between two flushes shares entries, syncs and ReadIndex rounds.
//
// A replica is in one of three phases. It starts by recovering (recovery.go),
// with no RawNode, because its disk may be old or empty. It then copies a
// peer's log if that is ahead (receiver.go, source.go), and runs Raft
// (raftnode.go). It returns to the second phase to receive a snapshot.
package replica

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// Replica is one incarnation of a replica.
type Replica struct {
	nodeID        uint64
	group         storage.Group
	storage       *storage.Engine
	disk          storage.Disk
	environment   Environment
	bootStore     BootStore
	limits        Limits
	jitterPercent uint64
	logger        *slog.Logger
	// nonce identifies this incarnation.
	nonce     uint64
	tickCount int64
	// peers is sorted by node ID, so that iteration is deterministic.
	peers     []*peer
	seedPeers []uint64
	counters  Counters

	// log and hardState include what is not yet durable.
	log        memoryLog
	hardState  raftlog.HardState
	checkpoint storage.Checkpoint
	applied    wire.Position
	applier    applier
	taskCounts [QueueCount]int

	// recovery is nil once the replica has recovered. Exactly one of receiver
	// and node is set after that, and at most receiver before.
	recovery *recovery
	receiver *receiver
	node     *raft.RawNode
	// announcement is set once the replica has begun a clean stop. Then node is nil, and receiver is nil or installing.
	announcement *stopAnnouncement
	// abortedTransferCount counts the timeouts since the last complete transfer.
	abortedTransferCount int
	// lastTransfer is nil unless the next transfer may continue it.
	lastTransfer *finishedTransfer

	softState     raft.SoftState
	pendingWrite  logWrite
	election      electionTimer
	handover      handoverState
	checkpointer  checkpointer
	retention     retention
	comparison    comparison
	proposals     proposalQueue
	reads         readQueue
	hedge         hedgeState
	deferredApply deferredApply
	changes       []*membershipChange

	// Only a leader uses these. The keys of awaitedEntries are node IDs.
	pendingAbsence pendingAbsence
	awaitedEntries map[uint64]awaitedEntry

	// retainedBytes and outageBytes are this replica's parts of retentionTotal.
	retainedBytes, outageBytes uint64
	retentionTotal             *RetentionTotal
	transferBudget             TransferBudget
}

// peer is what a replica knows of another one in its group.
type peer struct {
	nodeID uint64
	// issuedToken is replaced whenever the peer starts to recover. Its earlier
	// incarnations cannot know the new value, so their messages are rejected
	// however long a connection or queue has held them. So are messages that
	// were sent to an earlier incarnation of this replica. It is also replaced
	// for each [transferSource], and so identifies the source of an answer.
	issuedToken, echoedToken uint64
	// recoveryRequest is the last one received, and barrier the entry proposed
	// for its nonce.
	recoveryRequest wire.RecoveryRequest
	barrier         wire.Position
	needsBarrier    bool
	source          *transferSource
	appends         appendState
	// confirmedReadID is the newest read that the peer has confirmed to this replica as its leader.
	confirmedReadID uint64
	// snapshotBytes is the size of the pairs of the last snapshot that were read for the peer, until its transfers end.
	snapshotBytes uint64
	// stateHash is the latest one received.
	stateHash StateHash
	// comparedNonce is that of the last incarnation for which this replica proposed a hash entry.
	comparedNonce uint64
	// stop is nil unless the peer has announced a clean stop.
	stop   *witnessedStop
	probes probeState
	// requestRelayID is the relay of the peer's last recovery or transfer request, and responseRelayID that of its last
	// recovery response. Zero is the direct link.
	requestRelayID, responseRelayID uint64

	// The fields below are from the last accepted Raft message.
	activeUntilTick int64
	appliedIndex    uint64
	latency         time.Duration
}

// Counters counts the uncommon paths that an incarnation has taken.
type Counters struct {
	// A recovery ends with replies from all voters, from all but excused ones, from all but absent
	// ones, with a barrier, with the witnesses of a clean stop, or with a boot record.
	PresentRecoveries, BootRecoveries              uint64
	FullRecoveries, ExcusedRecoveries              uint64
	BarrierRecoveries, WitnessedRecoveries         uint64
	LogCopies, SnapshotInstalls, AbortedTransfers  uint64
	Checkpoints, SlowHandovers, PreferredHandovers uint64
	// Absences and Readmissions count the changes of the absent voters that it has proposed.
	Absences, Readmissions uint64
	// FencedMessages counts Raft messages from or to an earlier incarnation.
	FencedMessages uint64
	// StateMismatches counts the StateHashes for which some peer had another digest.
	StateHashes, StateMismatches uint64
}

// New reads a replica's log, which may be absent, and starts its recovery. Like
// every task, it reports a storage error by calling [storage.Fail].
func New(config Config) *Replica {
	replica := &Replica{
		nodeID:        config.NodeID,
		group:         storage.Group(config.GroupID),
		storage:       config.Storage,
		disk:          config.Storage.GetGroupDisk(storage.Group(config.GroupID)),
		environment:   config.Environment,
		bootStore:     config.BootStore,
		limits:        config.Limits,
		jitterPercent: config.CheckpointJitterPercent,
		logger:        config.Logger.With("group", config.GroupID),
		nonce:         config.Environment.DrawRandom(),
		recovery:      &recovery{responseTicks: map[uint64]int64{}},

		retentionTotal: cmp.Or(config.RetentionTotal, &RetentionTotal{}),
		transferBudget: config.TransferBudget,
	}
	checkpoint := replica.group.ReadCheckpoint(replica.disk)
	replica.resetToCheckpoint(checkpoint)
	state, entries := replica.storage.LoadLog(replica.group, checkpoint.Position)
	replica.log.replaceSuffix(checkpoint.Position.Index, entries)
	replica.hardState = state.HardState
	if state.Previous != checkpoint.Position {
		// The size of the log before the checkpoint is unknown, and counts as one checkpoint limit. Only differences
		// between marks are used, so the subtractions may wrap around.
		mark, limits := replica.retention.checkpoint, replica.limits
		start := logMark{state.Previous, mark.offset - limits.CheckpointBytes, mark.segmentNumber - limits.CheckpointSegmentCount}
		replica.retention.marks = []logMark{start, mark}
	}
	if lastIndex := replica.log.getLast().Index; replica.hardState.CommitIndex > lastIndex {
		storage.Fail("log of group %d is corrupt: commit index %d exceeds last index %d",
			config.GroupID, replica.hardState.CommitIndex, lastIndex)
	}
	replica.applier = applier{
		group: replica.group, storage: replica.storage, open: config.Open, isBarrier: config.IsBarrier, onLongApply: config.OnLongApply,
	}
	if replica.comparison.isDiverged = replica.group.IsDiverged(replica.disk); replica.comparison.isDiverged {
		replica.logDivergence()
	} else if checkpoint.Position.Index != 0 {
		replica.submit(QueueApply, func() { replica.applier.load(checkpoint, nil) }, func() {})
	}
	return replica
}

func (replica *Replica) resetToCheckpoint(checkpoint storage.Checkpoint) {
	replica.checkpoint, replica.applied = checkpoint, checkpoint.Position
	replica.log = newMemoryLog(checkpoint.Position, checkpoint.Membership)
	replica.checkpointer = checkpointer{}
	mark := logMark{Position: checkpoint.Position, segmentNumber: replica.storage.Log.GetSegmentNumber()}
	replica.retention = retention{marks: []logMark{mark}, checkpoint: mark}
}

// SetSeedPeers sets the nodes to ask for the membership during recovery. They must include the current members. An empty disk
// awaits all of them, so they must not keep a former member, which never replies once it has deleted its replica.
func (replica *Replica) SetSeedPeers(nodeIDs []uint64) {
	replica.seedPeers = mergeNodeIDs(nodeIDs)
}

// Tick advances the replica's time by [TickInterval].
func (replica *Replica) Tick() {
	replica.tickCount++
	replica.measureLatency()
	replica.tickSpreadLevel()
	switch {
	case replica.comparison.isDiverged:
	case replica.announcement != nil:
		replica.sendStopNotices()
	case replica.receiver != nil:
		replica.tickReceiver()
	case replica.recovery != nil:
		replica.tickRecovery()
	case replica.isLeader():
		if replica.tickCount%HeartbeatTicks == 0 {
			replica.node.Tick()
			replica.processReady()
		}
		replica.tickHandover()
		replica.tickAbsence()
		replica.tickPromptFollowers()
		replica.tickAcknowledgements()
	default:
		replica.tickElection()
	}
	replica.tickSources()
	replica.tickProposals()
	replica.tickCheckpointer()
	replica.tickComparison()
	// The checkpointer must not count this task as one that has lasted a tick.
	replica.submitDeferredApply()
}

// Step handles a message from a peer.
func (replica *Replica) Step(message *wire.Message) { replica.stepMessage(message, 0) }

// stepMessage takes the peer that has relayed message, or zero.
func (replica *Replica) stepMessage(message *wire.Message, relayID uint64) {
	if message.From == replica.nodeID || replica.environment.IsExcused(message.From) {
		return
	}
	sender := replica.getPeer(message.From)
	sender.echoedToken = message.IssuedToken
	switch body := message.Body.(type) {
	case *raftpb.Message:
		if message.EchoedToken != sender.issuedToken {
			replica.counters.FencedMessages++
			replica.send(sender.nodeID, nil)
		} else if replica.node != nil && !replica.isBarredByAbsence(body) {
			sender.activeUntilTick = replica.tickCount + electionTicks
			sender.appliedIndex, sender.latency = message.AppliedIndex, message.Latency
			replica.stepRaft(body)
		}
	case *wire.Relayed:
		replica.handleRelayed(sender, body.Message)
	case *wire.RecoveryRequest:
		sender.requestRelayID = relayID
		replica.abandonStoppedLeader(sender.nodeID)
		replica.handleRecoveryRequest(sender, *body)
	case *wire.RecoveryResponse:
		sender.responseRelayID = relayID
		replica.handleRecoveryResponse(sender.nodeID, body)
	case *wire.TransferRequest:
		sender.requestRelayID = relayID
		replica.handleTransferRequest(sender, body)
	case *wire.TransferChunk:
		if replica.acceptAnswer(body.TransferID, body.Sequence, message.IssuedToken) {
			replica.handleTransferChunk(body)
		}
	case *wire.TransferPart:
		if replica.acceptAnswer(body.TransferID, body.Sequence, message.IssuedToken) {
			replica.handleTransferPart(body)
		}
	case *wire.StateHash:
		replica.handleStateHash(sender, *body)
	case *wire.StopNotice:
		replica.handleStopNotice(sender, *body)
	case *wire.UnrecoveredStop:
		sender.noteIncarnation(body.Nonce, true)
	case *wire.ProbeRequest:
		replica.handleProbeRequest(sender, body, relayID)
	case *wire.ProbeResponse:
		replica.handleProbeResponse(sender, body)
	case *wire.StopReceipt:
		replica.handleStopReceipt(sender.nodeID, *body)
	}
}

// Flush starts the work that the preceding calls made possible.
func (replica *Replica) Flush() {
	if replica.isLeader() {
		replica.flushMembership()
		replica.flushAbsence()
		replica.flushProposals()
		replica.flushReads()
		replica.flushBarriers()
	}
	replica.flushLogWrite()
	replica.flushCheckpoint()
	replica.flushReceiver()
	replica.flushAnnouncement()
}

// Close fails the pending requests and releases the disk. No task may be
// running, and no submitted task may run afterwards.
func (replica *Replica) Close() {
	replica.stopRaft()
	replica.abandonProposals(len(replica.proposals.proposed))
	replica.applier.close()
	replica.setRetainedBytes(0)
	replica.setOutageBytes(0)
	for _, peer := range replica.peers {
		replica.closeSource(peer)
	}
}

func (replica *Replica) submit(queue Queue, work, done func()) {
	replica.environment.Submit(queue, work, replica.countTask(queue, done))
}

// countTask counts a task of queue until the returned function, which calls done, is called.
func (replica *Replica) countTask(queue Queue, done func()) func() {
	replica.taskCounts[queue]++
	return func() {
		replica.taskCounts[queue]--
		done()
	}
}

func (replica *Replica) send(to uint64, body any) {
	replica.environment.Send(replica.makeMessage(to, body))
}

func (replica *Replica) makeMessage(to uint64, body any) *wire.Message {
	recipient, isBulk := replica.getPeer(to), false
	if message, isRaft := body.(*raftpb.Message); isRaft {
		replica.attachCommitIndex(message)
		isBulk = message.GetType() == raftpb.MsgApp && recipient.appends.lastBulkIndex != 0
	}
	return &wire.Message{
		GroupID:      uint32(replica.group),
		From:         replica.nodeID,
		To:           to,
		IssuedToken:  recipient.issuedToken,
		EchoedToken:  recipient.echoedToken,
		AppliedIndex: replica.applied.Index,
		Latency:      replica.handover.latency,
		Body:         body,
		IsBulk:       isBulk,
	}
}

func (replica *Replica) getPeer(nodeID uint64) *peer {
	index, found := slices.BinarySearchFunc(replica.peers, nodeID, func(peer *peer, nodeID uint64) int {
		return cmp.Compare(peer.nodeID, nodeID)
	})
	if !found {
		replica.peers = slices.Insert(replica.peers, index, &peer{nodeID: nodeID, issuedToken: replica.environment.DrawRandom()})
	}
	return replica.peers[index]
}

func (replica *Replica) isActive(nodeID uint64) bool {
	return replica.tickCount < replica.getPeer(nodeID).activeUntilTick && !replica.isAbsent(nodeID)
}

func (replica *Replica) isLeader() bool { return replica.softState.RaftState == raft.StateLeader }

// isReadyLeader reports whether the replica leads and has applied its first
// entry, and with it every entry that an earlier leader committed.
func (replica *Replica) isReadyLeader() bool {
	return replica.isLeader() && replica.applied.Term == replica.hardState.Term
}

func (replica *Replica) newNotLeaderError() error {
	return &NotLeaderError{GroupID: uint32(replica.group), LeaderID: replica.softState.Lead}
}

// getAppliedMembership returns the membership that Raft uses.
func (replica *Replica) getAppliedMembership() wire.Membership {
	return replica.log.getMembership(replica.applied.Index)
}

// mergeNodeIDs returns the sorted union of lists.
func mergeNodeIDs(lists ...[]uint64) []uint64 {
	merged := slices.Concat(lists...)
	slices.Sort(merged)
	return slices.Compact(merged)
}

// excludeNodeID returns a copy of nodeIDs without excludedID.
func excludeNodeID(nodeIDs []uint64, excludedID uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint64) bool { return nodeID == excludedID })
}
