package archiver

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// No added decision group owns a name before a restore would find it and know of the delegation:
//
//  1. The added group answers its first DelegateNames only once it has a snapshot.
//  2. [Archiver.RecordAddedGroups] then writes the count to every location.
//  3. An earlier group reports a name as delegated only once its own DelegateNames, a barrier, is archived.
//
// From that command on, the earlier group also divides the unarchived share by the new count. So the groups together never
// have more than one share.

var groupCountNumber = getFieldNumber(&statev1.DecisionResult{}, "decision_group_count")

// ReadShareDivisor returns the count of decision groups in a marshalled DecisionResult, or zero if none was added.
func ReadShareDivisor(result []byte) uint64 {
	count, _ := protowire.ConsumeVarint(findField(result, groupCountNumber))
	return count
}

// isAdded reports whether id is a decision group that was added to the running ledger. It has no earlier calls that did not wait.
func (archiver *Archiver) isAdded(id sharding.GroupID) bool {
	return id.GetKind() == pomonav1.GroupKind_GROUP_KIND_DECISION && int(id.GetIndex()) >= archiver.configuration.Ledger.DecisionGroupCount
}

func (archiver *Archiver) recordLedGroup(id sharding.GroupID) {
	for archiver.isAdded(id) {
		if count := archiver.ledGroupCount.Load(); archiver.ledGroupCount.CompareAndSwap(count, max(count, id.GetIndex()+1)) {
			return
		}
	}
}

// listGroupIDs returns every group that the node knows of, in ascending order.
func (archiver *Archiver) listGroupIDs() (groupIDs []uint32) {
	layout := archiver.placements.GetListedLayout()
	for _, id := range layout.AddGroups(max(0, int(archiver.ledGroupCount.Load())-layout.DecisionGroupCount)).ListGroups() {
		groupIDs = append(groupIDs, uint32(id))
	}
	return groupIDs
}

// CheckGrowth fails unless every location works now. Otherwise [Archiver.RecordAddedGroups] would wait for its repair.
func (archiver *Archiver) CheckGrowth(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxWaitDuration)
	defer cancel()
	if err := archiver.stopIfFenced(archiver.newProtocol().ProbeLocations(ctx, archiver.getSettings())); err != nil {
		return apierror.New(apierror.Conflict, "adding groups needs every location of the archive, so repair or remove this one: %v", flattenError(err))
	}
	return nil
}

// RecordAddedGroups makes a restore look for addedCount groups beside those of the configuration. It can be repeated.
func (archiver *Archiver) RecordAddedGroups(ctx context.Context, addedCount int) error {
	return archiver.stopIfFenced(archiver.newProtocol().RequestAddedGroups(ctx, uint32(addedCount)))
}
