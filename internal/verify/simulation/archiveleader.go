package simulation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// This file has the archiver's work as a group's leader: marks, snapshots and models.

// leadership is one term of one replica.
type leadership struct {
	replica *simulatedReplica
	term    uint64
	// parent is the newest snapshot that counts, or nil.
	parent             *statev1.ArchiveSnapshot
	hasListed, isBusy  bool
	dueTime, modelTime time.Duration
}

func (simulated *simulatedArchiver) leadGroup(group *archivedGroup, running *simulatedReplica) {
	if running == nil || !running.core.GetLeadership().IsLeader {
		group.leadership = nil
		return
	}
	led, term := group.leadership, running.core.GetLeadership().Term
	if led == nil || led.replica != running || led.term != term {
		if group.leadership = nil; group.confirmingTerm != term {
			group.confirmingTerm = term
			running.runOnThread(func() {
				running.core.RequestRead(func(err error) {
					if group.confirmingTerm = 0; err == nil {
						group.leadership = &leadership{replica: running, term: term}
						simulated.wakeAfter(0)
					}
				})
			})
		}
		return
	}
	if index := group.gate.GetRestorableIndex(); index > running.core.GetArchiveMark().CoveredIndex && simulated.now >= group.markTime {
		group.markTime = simulated.now + archive.FlushInterval
		running.runOnThread(func() { running.core.ProposeArchiveMark(index, func(replica.Outcome) {}) })
	}
	switch working := simulated.selectWorkingLocations(); {
	case led.isBusy || len(working.Locations) == 0 || running.isStopped:
	case !led.hasListed:
		simulated.findParent(group, led, working)
	case group.gate.NeedsSnapshot() || led.parent == nil || simulated.now >= led.dueTime:
		simulated.takeSnapshot(group, led)
	case simulated.now >= led.modelTime:
		led.modelTime = simulated.now + 3*time.Second
		running.core.ReadMachine(func(machine statestore.StateMachine) {
			if decisions, isDecisionGroup := versioned.Unwrap(machine.(*checkedMachine).StateMachine).(*decision.Group); isDecisionGroup {
				simulated.writeModels(decisions, working)
			}
		})
	}
}

// selectWorkingLocations returns the archive in the locations that now answer the node.
func (simulated *simulatedArchiver) selectWorkingLocations() archive.Archive {
	working := archive.Archive{Key: simulated.archive.stored.Key}
	for _, listed := range simulated.archive.locations {
		if !listed.isRefusing(simulated.node.id) && !listed.isHanging(simulated.node.id) {
			working.Locations = append(working.Locations, listed.open())
		}
	}
	return working
}

func (simulated *simulatedArchiver) findParent(group *archivedGroup, led *leadership, working archive.Archive) {
	namesByGroup, err := working.ListSnapshots(context.Background())
	names := namesByGroup[uint32(group.id)]
	if led.hasListed = true; err == nil && len(names) > 0 {
		var snapshot *statev1.ArchiveSnapshot
		snapshot, err = working.ReadSnapshot(context.Background(), names[0])
		simulated.countSnapshot(group, led, working, snapshot)
	}
	simulated.Fail(err)
}

func (simulated *simulatedArchiver) takeSnapshot(group *archivedGroup, led *leadership) {
	core := led.replica.core
	led.isBusy = true
	led.replica.runOnThread(func() {
		core.OpenExport(func(export *replica.Export) {
			defer core.CloseExport(export)
			var pairs []*statev1.KeyValuePair
			export.Scan(nil, func(key, value []byte) bool {
				pairs = append(pairs, &statev1.KeyValuePair{Key: slices.Clone(key), Value: slices.Clone(value)})
				return true
			})
			simulated.writeSnapshot(group, led, pairs, &statev1.ArchiveSnapshot{
				Group: &statev1.GroupBackup{GroupId: uint32(group.id)}, Index: export.Index, TimeUnixMs: simulated.now.Milliseconds(),
				MaxUnarchivedBillionths: max(simulated.archive.billionths, group.gate.GetBillionths()),
			})
		})
	})
}

// writeSnapshot first waits until the segments have reached the snapshot's index, unless only a snapshot can.
func (simulated *simulatedArchiver) writeSnapshot(group *archivedGroup, led *leadership, pairs []*statev1.KeyValuePair, snapshot *statev1.ArchiveSnapshot) {
	working := simulated.selectWorkingLocations()
	switch {
	case !simulated.isRunning() || group.leadership != led:
		return
	case len(working.Locations) == 0 || !group.gate.NeedsSnapshot() && group.gate.GetRestorableIndex() < snapshot.Index:
		simulated.Schedule(50*time.Millisecond, func() { simulated.writeSnapshot(group, led, pairs, snapshot) })
		return
	case group.gate.NeedsSnapshot():
		simulated.archive.isBridge[formatSnapshotPrefix(snapshot)] = true
		if group.gate.GetRestorableIndex() > 0 {
			simulated.IncrementCounter("archive/snapshot_bridges_hole")
		}
	}
	_, err := working.WriteSnapshot(context.Background(), snapshot, led.parent, func(addPair repository.AddPairFunc) (err error) {
		for _, pair := range pairs {
			err = cmp.Or(err, addPair(pair))
		}
		return err
	})
	simulated.Fail(err)
	simulated.IncrementCounter("archive/snapshot")
	simulated.countSnapshot(group, led, working, snapshot)
}

// formatSnapshotPrefix returns the base name of the snapshot's object, up to its nonce.
func formatSnapshotPrefix(snapshot *statev1.ArchiveSnapshot) string {
	return fmt.Sprintf("%d.%019d", snapshot.Group.GroupId, snapshot.Index)
}

// countSnapshot tells the gate of a snapshot that working has, once a later check finds no fence. A listed snapshot may be
// in any one of the locations, so all are checked.
func (simulated *simulatedArchiver) countSnapshot(group *archivedGroup, led *leadership, working archive.Archive, snapshot *statev1.ArchiveSnapshot) {
	pendingCount, isCounted := len(working.Locations), true
	led.isBusy = true
	for _, opened := range working.Locations {
		checked := opened.Store.(*location)
		checked.startOperation(simulated.node.id, func(remote archive.Location) error {
			return remote.CheckWritable(context.Background(), "", checked.id)
		}, func(err error) {
			if pendingCount, isCounted = pendingCount-1, isCounted && err == nil; pendingCount > 0 {
				return
			} else if !isCounted {
				simulated.Schedule(archive.FlushInterval, func() { led.isBusy = false })
				return
			}
			led.isBusy, led.parent, led.dueTime = false, snapshot, time.Duration(snapshot.TimeUnixMs)*time.Millisecond+simulated.archive.snapshotInterval
			group.gate.RecordRestorable(snapshot.Index, 0)
			simulated.wakeAfter(0)
		})
	}
}

func (simulated *simulatedArchiver) writeModels(decisions *decision.Group, working archive.Archive) {
	for _, latest := range decisions.ListLatestModels() {
		parts := working.NewModelWriter(false)
		simulated.Fail(decision.ReadModel(latest.Study, nil, func(read func(*decision.Group)) error {
			read(decisions)
			return nil
		}, func(part *statev1.ArchivedModel, isLast bool) error {
			return parts.WritePart(context.Background(), part, isLast)
		}))
	}
}
