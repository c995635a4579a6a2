package replica

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// TickInterval is how often [Replica.Tick] must be called. A starved process
// should skip ticks rather than catch up, so that it suspects no peer of its
// own delay.
const TickInterval = 50 * time.Millisecond

const ticksPerSecond = int64(time.Second / TickInterval)

// Queue names a sequence of blocking tasks. The tasks of one queue run in
// order; different queues run concurrently.
type Queue int

// The queues of one replica.
const (
	// QueueLog writes large log entries and received snapshots.
	QueueLog Queue = iota
	// QueueApply runs the state machine.
	QueueApply
	// QueueCheckpoint writes checkpoints.
	QueueCheckpoint
	// QueueTransfer reads snapshots for peers.
	QueueTransfer
	// QueueHash hashes captured states.
	QueueHash
	QueueCount
)

// Environment is everything nondeterministic that a replica uses, besides its
// disk. No method may block or call back into the replica.
type Environment interface {
	Send(message *wire.Message)
	// Submit runs work on queue, and then done on the replica's thread. The done
	// functions of one queue run in order.
	Submit(queue Queue, work, done func())
	// WriteLog is like a task on QueueLog that writes record, in one write with those of
	// other groups. It is called only while that queue is empty.
	WriteLog(record raftlog.Record, done func())
	// DrawRandom returns a uniformly random value.
	DrawRandom() uint64
	// GetRoundTrip and GetSyncLatency return recent measurements, which grow
	// while a peer or the disk does not respond.
	GetRoundTrip(nodeID uint64) time.Duration
	GetSyncLatency() time.Duration
	// GetSpreadLevel returns the index of the ranking that a node, which may be this one, asks for because of its load.
	GetSpreadLevel(nodeID uint64) int
	// GetStealPercent returns how much of the CPU time that a node's machine asks for is withheld. The node may be this one.
	GetStealPercent(nodeID uint64) int
	// IsNodeImpaired reports whether a node, which may be this one, would fail calls as a leader. It is a hint.
	IsNodeImpaired(nodeID uint64) bool
	// IsNodeSubstitute reports whether the peer nodeID has shown that it can do what an impaired leader cannot. It is a hint.
	IsNodeSubstitute(nodeID uint64) bool
	// IsNodeCatchingUp reports whether [Replica.IsCatchingUp] is true for any replica on the peer nodeID. It is a hint.
	IsNodeCatchingUp(nodeID uint64) bool
	// IsExcused reports whether the operator has declared that nodeID will never
	// run again.
	IsExcused(nodeID uint64) bool
	// IsStopped reports whether the machine of nodeID answers that no process is listening. It is a hint.
	IsStopped(nodeID uint64) bool
	// GetClusterVersion returns a version that every node supports. It never decreases within an incarnation.
	GetClusterVersion() uint32
}

// TransferBudget bounds what the transfers of all of a node's replicas take together.
type TransferBudget interface {
	// RunRead is called on QueueTransfer. It calls read once the node can afford a chunk for nodeID, and returns when that chunk
	// may be sent. The chunk counts until release is called, which does not block. If there is no room within half a second, RunRead
	// returns nil without calling read.
	RunRead(nodeID uint64, read func() (chunkBytes int)) (release func())
}

// Config configures a [Replica].
type Config struct {
	GroupID     uint32
	NodeID      uint64
	Storage     *storage.Engine
	Environment Environment
	Open        statestore.OpenFunc
	Limits      Limits
	Logger      *slog.Logger
	// CheckpointJitterPercent is added to each limit that starts a checkpoint. The logs of
	// all shards grow in step, so without it every replica would write its checkpoint at the same time.
	CheckpointJitterPercent uint64
	// IsBarrier, if it is not nil, selects the commands that [Replica.GetBarrierIndex] follows.
	IsBarrier func(command []byte) bool
	// OnLongApply, if it is not nil, is called after the leader has submitted entries that may take milliseconds to apply.
	// Like the methods of Environment, it must not block or call the replica.
	OnLongApply func()
	// RetentionTotal is shared by the replicas of a node. If it is nil, the replica has its own.
	RetentionTotal *RetentionTotal
	// BootStore and TransferBudget may be nil.
	BootStore      BootStore
	TransferBudget TransferBudget
}

// Limits bounds the memory, disk use and restart time of one replica.
type Limits struct {
	// A checkpoint starts when the log or the buffered writes since the last one
	// reach CheckpointBytes, or the log reaches CheckpointEntryCount.
	CheckpointBytes, CheckpointEntryCount uint64
	// CheckpointSegmentCount bounds the segments of the node's log that a quiet group keeps in use.
	CheckpointSegmentCount uint64
	// PendingBytes bounds the commands that a leader has accepted and not applied.
	PendingBytes uint64
	// MessageBytes bounds an entry, an append message and a transfer's first chunk,
	// except that each holds at least one command or value.
	MessageBytes uint64
	// HashInterval is the least time between two comparisons of the replicas' states.
	HashInterval time.Duration
	// HashTableBytes bounds what one comparison reads of each table that is not critical.
	HashTableBytes uint64
}

// DefaultLimits suits a node with tens of groups.
var DefaultLimits = Limits{
	CheckpointBytes:        32 << 20,
	CheckpointEntryCount:   20_000,
	CheckpointSegmentCount: 32,
	PendingBytes:           96 << 20,
	MessageBytes:           1 << 20,
	HashInterval:           3 * time.Minute,
	HashTableBytes:         4 << 20,
}

// GetMaxChunkBytes returns the size at which a transfer's chunk ends. Its last value or entry can exceed that.
func (limits Limits) GetMaxChunkBytes() uint64 { return maxAnswerFactor * limits.MessageBytes }

// ApplyDefaults returns limits with the value of [DefaultLimits] in each zero field.
func (limits Limits) ApplyDefaults() Limits {
	return Limits{
		CheckpointBytes:        cmp.Or(limits.CheckpointBytes, DefaultLimits.CheckpointBytes),
		CheckpointEntryCount:   cmp.Or(limits.CheckpointEntryCount, DefaultLimits.CheckpointEntryCount),
		CheckpointSegmentCount: cmp.Or(limits.CheckpointSegmentCount, DefaultLimits.CheckpointSegmentCount),
		PendingBytes:           cmp.Or(limits.PendingBytes, DefaultLimits.PendingBytes),
		MessageBytes:           cmp.Or(limits.MessageBytes, DefaultLimits.MessageBytes),
		HashInterval:           cmp.Or(limits.HashInterval, DefaultLimits.HashInterval),
		HashTableBytes:         cmp.Or(limits.HashTableBytes, DefaultLimits.HashTableBytes),
	}
}
