package archiver

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The result of a gated query waits for its group's last barrier, unless it shows only what is known to be archived.
// Otherwise one unarchived enrollment would block the reads of every patient of its shard throughout an outage.

var (
	resolutionNumber = getFieldNumber(&statev1.ShardResult{}, "resolution")
	enrollNumber     = getFieldNumber(&statev1.ShardCommand{}, "enroll")
	digestsNumber    = getFieldNumber(&statev1.Enroll{}, "token_digests")
	indexesNumber    = getFieldNumber(&pomonav1.ResolvePatientsResponse{}, "patient_indexes")
)

// slotSample says that a shard had at least slotCount slots when its log ended at index.
type slotSample struct{ index, slotCount uint64 }

// sampleSlots raises each shard's archivedSlotCount until ctx ends. Slots are assigned in order, and never reassigned.
func (archiver *Archiver) sampleSlots(ctx context.Context) {
	samples := make([]slotSample, archiver.configuration.Ledger.ShardCount)
	// boundedIndexes has the restorable index for which boundArchivedSlots has last succeeded.
	boundedIndexes := make([]uint64, len(samples))
	for sleep(ctx, archive.FlushInterval/4, nil) {
		for shard, sample := range samples {
			group := archiver.groups[sharding.MakeShardID(uint32(shard))]
			_, barrierIndex := archiver.lockGate(group)
			isArchived, restorableIndex := group.gate.IsArchived(sample.index), group.gate.GetRestorableIndex()
			if group.mutex.Unlock(); !isArchived {
				// A node that has started during the outage has no earlier sample.
				if archiver.outage.Load() != nil && restorableIndex > boundedIndexes[shard] && archiver.boundArchivedSlots(ctx, group, restorableIndex) {
					boundedIndexes[shard] = restorableIndex
				}
				continue
			}
			group.archivedSlotCount.Store(max(group.archivedSlotCount.Load(), sample.slotCount))
			if barrierIndex <= sample.index {
				continue
			}
			if sample, err := archiver.readSlotSample(group); err == nil {
				samples[shard] = sample
			}
		}
	}
}

// readSlotSample uses the barrier index, because the replica's applied index can lag its state machine.
func (archiver *Archiver) readSlotSample(shard *group) (sample slotSample, err error) {
	err = archiver.host.ReadLocal(uint32(shard.id), func(machine statestore.StateMachine) {
		if _, isLedgerMachine := machine.(*versioned.Machine); isLedgerMachine {
			sample.slotCount = uint64(versioned.Unwrap(machine).(*budget.Shard).CountSlots())
		}
	})
	if err == nil {
		_, sample.index, err = archiver.host.GetArchiveState(uint32(shard.id))
	}
	return sample, err
}

// boundArchivedSlots raises archivedSlotCount to the shard's slots, less one for each token of an enrollment after
// restorableIndex. No other command of a running ledger adds a slot. It returns false if it must be repeated.
func (archiver *Archiver) boundArchivedSlots(ctx context.Context, shard *group, restorableIndex uint64) bool {
	sample, err := archiver.readSlotSample(shard)
	if err != nil {
		return false
	}
	slotCount := sample.slotCount
	appliedIndex, isDropped, err := archiver.host.StartLogRead(ctx, uint32(shard.id), restorableIndex).VisitEntries(ctx, func(commands [][]byte) bool {
		for _, command := range commands {
			slotCount -= min(slotCount, uint64(len(findField(findField(command, enrollNumber), digestsNumber))/len(patient.Digest{})))
		}
		return true
	})
	if err != nil || appliedIndex < sample.index {
		// The read may have omitted an enrollment that the sample includes.
		return false
	} else if !isDropped {
		shard.archivedSlotCount.Store(max(shard.archivedSlotCount.Load(), slotCount))
	}
	return true
}

// isArchivedResult reports whether a restore would give the marshalled result of a gated query the same meaning.
func (archiver *Archiver) isArchivedResult(group *group, result []byte) bool {
	switch group.id.GetKind() {
	case pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD:
		resolution, slotCount := findField(result, resolutionNumber), group.archivedSlotCount.Load()
		for packed := findField(resolution, indexesNumber); len(packed) > 0; {
			index, length := protowire.ConsumeVarint(packed)
			if length < 0 || uint64(patient.GetSlot(patient.Index(index))) >= slotCount {
				return false
			}
			packed = packed[length:]
		}
		return resolution != nil
	case pomonav1.GroupKind_GROUP_KIND_DECISION:
		// An addition of groups finishes only once every delegation is archived.
		current := archiver.placements.GetPlacement()
		finishedCount := uint64(placement.CountDecisionGroups(current))
		if current.IsGrowing {
			finishedCount = uint64(current.PreviousGroupCount)
		}
		return ReadShareDivisor(result) <= finishedCount
	}
	return false
}

// lockQueryGate locks group, and returns the index that the result of a gated query waits for, or zero.
func (archiver *Archiver) lockQueryGate(group *group, result []byte) uint64 {
	if _, barrierIndex := archiver.lockGate(group); !group.gate.IsArchived(barrierIndex) && !archiver.isArchivedResult(group, result) {
		return barrierIndex
	}
	return 0
}
