package decision

import (
	"math"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/sequenceset"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

const (
	// MaxQueueLength is how many unconfirmed decisions a shard may have before
	// new transactions leave it out.
	MaxQueueLength = 200_000
	// maxSettlementLength and maxSettlementBytes keep a Settle command near 1 MB.
	maxSettlementLength = 4096
	maxSettlementBytes  = 1 << 20
	// maxStallDurationMs is how long a shard may confirm none of its decisions before it is reported as blocked.
	maxStallDurationMs = 30_000
	// maxStallStepMs bounds what one step of the clock adds to a stall, from version 4.
	maxStallStepMs = 10_000
	// A queue gets an index when it exceeds maxScannedLength, and loses it at a quarter of that length. Every replica adds
	// each decision to the queue of each of its shards, and few are ever looked up.
	maxScannedLength = 512
)

// shardQueue holds one shard's unconfirmed decisions, of which the first has position cursor.
type shardQueue struct {
	cursor    uint64
	decisions []*statev1.ShardDecision
	// sequences has the sequence number of each of decisions, and noSequence for each of expiredGrants.
	sequences []uint64
	// decisionsBySequence is nil while the queue is short.
	decisionsBySequence map[uint64]*statev1.ShardDecision
	// expiredGrants has the decisions with an aborted_bitmap, in order.
	expiredGrants []*statev1.ShardDecision
	// stallDurationMs is how long the first of decisions has been the same. It stays zero before version 3.
	stallDurationMs uint64
	// The store has the positions from storedCursor up to, and not including, storedEnd.
	storedCursor, storedEnd uint64
}

// getEnd returns the position of the next decision.
func (queue *shardQueue) getEnd() uint64 { return queue.cursor + uint64(len(queue.decisions)) }

func (queue *shardQueue) isFull() bool { return len(queue.decisions) >= MaxQueueLength }

// noSequence is above every sequence number that a shard accepts.
const noSequence = math.MaxUint64

// addDecision does not modify decision, which other queues may share.
func (queue *shardQueue) addDecision(decision *statev1.ShardDecision) {
	sequence := decision.Sequence
	if len(decision.AbortedBitmap) > 0 {
		sequence, queue.expiredGrants = noSequence, append(queue.expiredGrants, decision)
	}
	queue.decisions, queue.sequences = append(queue.decisions, decision), append(queue.sequences, sequence)
	if queue.decisionsBySequence != nil {
		queue.decisionsBySequence[sequence] = decision
	} else if len(queue.decisions) > maxScannedLength {
		queue.decisionsBySequence = make(map[uint64]*statev1.ShardDecision, len(queue.decisions))
		for offset, sequence := range queue.sequences {
			queue.decisionsBySequence[sequence] = queue.decisions[offset]
		}
	}
}

// findDecision returns the queue's decision on the hold of sequence, or nil.
func (queue *shardQueue) findDecision(sequence uint64) (decision *statev1.ShardDecision) {
	if queue.decisionsBySequence != nil {
		decision = queue.decisionsBySequence[sequence]
	} else if offset := slices.Index(queue.sequences, sequence); offset >= 0 {
		decision = queue.decisions[offset]
	}
	if decision == nil && slices.ContainsFunc(queue.expiredGrants, func(grant *statev1.ShardDecision) bool {
		return sequenceset.Contains(grant.Sequence, grant.AbortedBitmap, sequence)
	}) {
		return &statev1.ShardDecision{Sequence: sequence}
	}
	return decision
}

// advanceCursor discards the decisions before cursor, which must not be past the end.
func (queue *shardQueue) advanceCursor(cursor uint64) {
	for ; queue.cursor < cursor; queue.cursor++ {
		if queue.sequences[0] == noSequence {
			queue.expiredGrants = queue.expiredGrants[1:]
		}
		delete(queue.decisionsBySequence, queue.sequences[0])
		queue.decisions[0] = nil
		queue.decisions, queue.sequences, queue.stallDurationMs = queue.decisions[1:], queue.sequences[1:], 0
	}
	if len(queue.decisions) <= maxScannedLength/4 {
		queue.decisionsBySequence = nil
	}
}

func (group *Group) extendStalls(stepMs uint64) {
	for shard := range group.queues {
		if queue := &group.queues[shard]; len(queue.decisions) > 0 {
			queue.stallDurationMs += stepMs
		}
	}
}

// GetPendingCursors maps each shard that has unconfirmed decisions to its cursor.
func (group *Group) GetPendingCursors() map[uint32]uint64 {
	cursorsByShard := map[uint32]uint64{}
	for shard := range group.queues {
		if queue := &group.queues[shard]; len(queue.decisions) > 0 {
			cursorsByShard[uint32(shard)] = queue.cursor
		}
	}
	return cursorsByShard
}

// GetQueueEnd returns the position of the shard's next decision.
func (group *Group) GetQueueEnd(shard uint32) uint64 { return group.queues[shard].getEnd() }

// ListQueues returns the range of each queue that has unconfirmed decisions, in order of shard.
func (group *Group) ListQueues() (ranges []*statev1.QueueRange) {
	for shard := range group.queues {
		if queue := &group.queues[shard]; len(queue.decisions) > 0 {
			ranges = append(ranges, &statev1.QueueRange{Shard: uint32(shard), FirstPosition: queue.cursor, EndPosition: queue.getEnd()})
		}
	}
	return ranges
}

// confirmSettlement discards the decisions that shards have durably applied.
func (group *Group) confirmSettlement(command *statev1.ConfirmSettlement) *statev1.DecisionResult {
	if rejection := group.validateCursors(command.Cursors); rejection != nil {
		return rejection
	}
	for _, confirmed := range command.Cursors {
		group.recovery.keepDecisions(confirmed.Shard, confirmed.Cursor)
		group.queues[confirmed.Shard].advanceCursor(confirmed.Cursor)
	}
	return &statev1.DecisionResult{}
}

func (group *Group) validateCursors(cursors []*statev1.ShardCursor) *statev1.DecisionResult {
	for _, cursor := range cursors {
		if cursor.Shard >= patient.MaxShardCount || cursor.Cursor > group.queues[cursor.Shard].getEnd() {
			return reject(apierror.InvalidArgument, "cursor %d of shard %d is past the end of its queue", cursor.Cursor, cursor.Shard)
		}
	}
	return nil
}

// getSettlements accepts a cursor past the end of a queue, because a replica
// may lag behind the leader that delivered the decisions.
func (group *Group) getSettlements(query *statev1.GetSettlements) *statev1.DecisionResult {
	result := &statev1.DecisionResult{}
	for _, cursor := range query.Cursors {
		if settle := group.GetSettlement(cursor.Shard, cursor.Cursor); settle != nil {
			result.Settlements = append(result.Settlements, &statev1.Settlement{Shard: cursor.Shard, Settle: settle})
		}
	}
	return result
}

// GetSettlement returns the next command for a shard that has applied the
// decisions before cursor, or nil if there are no others. The caller must not
// modify its decisions.
func (group *Group) GetSettlement(shard uint32, cursor uint64) *statev1.Settle {
	if shard >= patient.MaxShardCount {
		return nil
	}
	queue := &group.queues[shard]
	firstPosition := max(cursor, queue.cursor)
	if firstPosition >= queue.getEnd() {
		return nil
	}
	settle := &statev1.Settle{DecisionGroup: group.id, FirstPosition: firstPosition, FloorSequence: group.floorSequence}
	for position, sizeBytes := firstPosition, 0; position < min(queue.getEnd(), firstPosition+maxSettlementLength) && sizeBytes < maxSettlementBytes; position++ {
		decision := compactDecision(queue.decisions[position-queue.cursor])
		settle.Decisions = append(settle.Decisions, decision)
		sizeBytes += len(decision.UnchargedPatientSet) + len(decision.AbortedBitmap) + 8*len(decision.CostUnits)
	}
	return settle
}

// compactDecision bounds the uncharged set of a decision to about 2 MiB, so that it fits in a command. Version 2
// queued a set in the caller's encoding, which can take 16 times as much.
func compactDecision(decision *statev1.ShardDecision) *statev1.ShardDecision {
	if len(decision.UnchargedPatientSet) <= maxSettlementBytes {
		return decision
	}
	uncharged := patient.OpenPackedSet(decision.UnchargedPatientSet).CompactRuns()
	return &statev1.ShardDecision{Sequence: decision.Sequence, CostUnits: decision.CostUnits, UnchargedPatientSet: uncharged.Encode()}
}

// resolveHolds lets a budget read report a hold as charged or released as soon
// as it is decided, whether or not its shard has settled it.
func (group *Group) resolveHolds(query *statev1.ResolveHolds) *statev1.DecisionResult {
	queue := &group.queues[patient.GetShard(query.PatientIndex)]
	result := &statev1.DecisionResult{}
	for _, sequence := range query.Sequences {
		resolution := &statev1.HoldResolution{State: statev1.HoldState_HOLD_STATE_SETTLED}
		if group.isUndecided(sequence) {
			resolution.State, resolution.Unopened = statev1.HoldState_HOLD_STATE_UNDECIDED, group.findGrant(sequence) != nil
		} else if decision := queue.findDecision(sequence); decision != nil {
			resolution.State = statev1.HoldState_HOLD_STATE_DECIDED
			if !patient.OpenPackedSet(decision.UnchargedPatientSet).Contains(query.PatientIndex) {
				resolution.ChargedUnits = accounting.GetUnits(decision.CostUnits, int(query.PolicyId))
			}
		}
		result.Resolutions = append(result.Resolutions, resolution)
	}
	return result
}
