package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
)

// archiverPollInterval bounds the time until an archiver notices a change of leadership or the end of a pause.
const archiverPollInterval = 200 * time.Millisecond

var errUnarchived = errors.New("the result was not archived in time")

// simulatedArchiver replaces the goroutines, timers and locks of package archiver for one incarnation of a node. Its
// decisions are those of the product: the rules of that package, and the gates and the segment writer of package archive.
type simulatedArchiver struct {
	*Simulation
	node        *node
	incarnation int
	groups      []*archivedGroup
	// writer.Locations[i] is archive.locations[i].
	writer      archive.SegmentWriter
	sequence    uint64
	runsByWrite map[*archive.Write][]countedRun
	// wakeTime is that of the earliest scheduled step, or zero.
	wakeTime time.Duration
}

type archivedGroup struct {
	index uint32
	id    sharding.GroupID
	gate  archive.Gate[func(error)]
	// leadership is set from a confirmed read until the end of that term.
	leadership     *leadership
	confirmingTerm uint64
	hasWritten     bool
	markTime       time.Duration
}

type countedRun struct {
	group                    *archivedGroup
	previousIndex, lastIndex uint64
	stated                   archive.StatedShare
}

func (node *node) startArchiver() {
	started := &simulatedArchiver{Simulation: node.simulation, node: node, incarnation: node.incarnation, runsByWrite: map[*archive.Write][]countedRun{}}
	for index, id := range started.archive.GroupIDs {
		added := &archivedGroup{index: uint32(index), id: id}
		if id.GetKind() == pomonav1.GroupKind_GROUP_KIND_DECISION {
			added.gate.ShareDivisor = uint64(started.archive.Layout.GetFirstGroupCount())
		}
		started.groups = append(started.groups, added)
	}
	for _, listed := range started.archive.locations {
		started.writer.Locations = append(started.writer.Locations, &archive.LocationState{Name: listed.getName()})
	}
	node.archiver = started
	started.wakeAfter(0)
}

// getBarrierFunc returns a group's [replica.Config.IsBarrier].
func (simulation *Simulation) getBarrierFunc(groupID uint32) func([]byte) bool {
	if simulation.archive == nil {
		return nil
	}
	if isBarrier := archiver.GetBarrierFunc(uint32(simulation.archive.GroupIDs[groupID])); isBarrier != nil {
		return func(data []byte) bool { return isBarrier(data[proposalIDBytes:]) }
	}
	return nil
}

func (simulated *simulatedArchiver) isRunning() bool {
	return simulated.node.incarnation == simulated.incarnation
}

func (simulated *simulatedArchiver) getClock() time.Time { return time.Unix(0, 0).Add(simulated.now) }

// loadMark gives the gate the replica's last mark, and returns the replica, or nil.
func (simulated *simulatedArchiver) loadMark(group *archivedGroup) *simulatedReplica {
	running := simulated.node.getReplica(group.index)
	if running != nil {
		mark := running.core.GetArchiveMark()
		group.gate.RecordRestorable(mark.Index, mark.CoveredIndex)
	}
	return running
}

func (simulated *simulatedArchiver) getBarrierIndex(group *archivedGroup) uint64 {
	if running := simulated.loadMark(group); running != nil {
		return running.core.GetBarrierIndex()
	}
	return ^uint64(0)
}

// deliverResult calls deliver when the result of command may leave the node, or with an error. simulated may be nil.
func (simulated *simulatedArchiver) deliverResult(groupID uint32, command []byte, outcome replica.Outcome, deliver func(error)) {
	if simulated == nil || outcome.Err != nil {
		deliver(outcome.Err)
		return
	}
	group, awaitedIndex := simulated.groups[groupID], outcome.Index
	barrierIndex := simulated.getBarrierIndex(group)
	rule := archiver.FindRule(group.id, command, false)
	if rule == archiver.RuleCountAdmission {
		group.gate.ShareDivisor = max(group.gate.ShareDivisor, archiver.ReadShareDivisor(outcome.Result))
	}
	switch rule {
	case archiver.RuleNoWait:
		awaitedIndex = 0
	case archiver.RuleCountHold, archiver.RuleCountAdmission:
		if costUnits, isCounted := archiver.AppendCosts(nil, group.id, command, outcome.Result, simulated.archive.Policies); !isCounted {
			awaitedIndex = 0
		} else if group.gate.AdmitCosts(outcome.Index, outcome.Term, barrierIndex, costUnits, simulated.archive.Policies) {
			awaitedIndex = 0
			simulated.IncrementCounter("archive/cost_counted")
		} else {
			simulated.IncrementCounter("archive/cost_waited")
		}
	}
	simulated.deliverAt(group, awaitedIndex, deliver)
}

// deliverQueryResult is deliverResult for a query.
func (simulated *simulatedArchiver) deliverQueryResult(groupID uint32, query []byte, deliver func(error)) {
	if simulated == nil || !archiver.IsGatedQuery(simulated.groups[groupID].id, query) {
		deliver(nil)
		return
	}
	group := simulated.groups[groupID]
	simulated.deliverAt(group, simulated.getBarrierIndex(group), deliver)
}

func (simulated *simulatedArchiver) deliverAt(group *archivedGroup, index uint64, deliver func(error)) {
	if group.gate.IsArchived(index) {
		deliver(nil)
	} else {
		group.gate.AddWaiter(index, deliver, simulated.getClock())
	}
	if group.gate.IsUrgent() {
		simulated.wakeAfter(0)
	}
}

func (simulated *simulatedArchiver) wakeAfter(delay time.Duration) {
	wakeTime := simulated.now + max(delay, time.Microsecond)
	if simulated.wakeTime != 0 && simulated.wakeTime <= wakeTime {
		return
	}
	simulated.wakeTime = wakeTime
	simulated.Schedule(wakeTime-simulated.now, func() {
		if simulated.isRunning() && simulated.wakeTime == wakeTime {
			if simulated.wakeTime = 0; !simulated.node.isPaused() {
				simulated.runStep()
			}
			simulated.wakeAfter(archiverPollInterval)
		}
	})
}

// runStep is one iteration of the archiver's loop.
func (simulated *simulatedArchiver) runStep() {
	now := simulated.getClock()
	counted, failed := simulated.writer.TakeDecided(now)
	for _, write := range counted {
		for _, run := range simulated.runsByWrite[write] {
			simulated.loadMark(run.group)
			run.group.gate.CountRun(run.previousIndex, run.lastIndex, run.stated)
		}
	}
	for _, write := range slices.Concat(counted, failed) {
		delete(simulated.runsByWrite, write)
	}
	expiryTime, isUrgent := now.Add(-requestTimeout), false
	if simulated.writer.GetFailure(now) != nil {
		expiryTime = now
	}
	for _, group := range simulated.groups {
		running := simulated.loadMark(group)
		for _, deliver := range group.gate.TakeReleased() {
			simulated.IncrementCounter("archive/result_released")
			deliver(nil)
		}
		for _, deliver := range group.gate.TakeExpired(expiryTime) {
			simulated.IncrementCounter("archive/result_expired")
			deliver(errUnarchived)
		}
		isUrgent = isUrgent || group.gate.IsUrgent()
		simulated.leadGroup(group, running)
	}
	if !simulated.isRunning() {
		// A write of a replica has crashed the node.
		return
	}
	if !now.Before(simulated.writer.GetNextStartTime(isUrgent)) {
		simulated.startWrite()
	}
	simulated.wakeAfter(simulated.writer.GetNextStartTime(isUrgent).Sub(now))
	if decisionTime, found := simulated.writer.GetNextDecisionTime(); found {
		simulated.wakeAfter(decisionTime.Sub(now))
	}
}

func (simulated *simulatedArchiver) startWrite() {
	segment := archive.Segment{TimeUnixMs: simulated.now.Milliseconds(), MaxUnarchivedBillionths: simulated.archive.billionths}
	var runs []countedRun
	for _, group := range simulated.groups {
		run, stated := simulated.readRun(group, segment.MaxUnarchivedBillionths)
		if len(run.Entries) > 0 {
			runs, group.hasWritten = append(runs, countedRun{group, run.PreviousIndex, run.GetLastIndex(), stated}), true
		}
		if group.hasWritten {
			segment.Runs = append(segment.Runs, run)
		}
	}
	var sealed archive.SealedSegment
	if len(runs) > 0 {
		simulated.sequence++
		writerID := fmt.Sprintf("%d-%016x", simulated.node.id, simulated.incarnation)
		var err error
		sealed, err = simulated.archive.stored.SealSegment(archive.FormatSegmentName(segment.TimeUnixMs, writerID, simulated.sequence), segment)
		simulated.Fail(err)
		simulated.IncrementCounter("archive/segment")
	}
	write := simulated.writer.StartWrite(len(runs) > 0, simulated.getClock())
	simulated.runsByWrite[write] = runs
	for index, target := range simulated.archive.locations {
		if state := simulated.writer.Locations[index]; write.HasTarget(state) {
			target.startOperation(simulated.node.id, func(remote archive.Location) error {
				if len(runs) == 0 {
					return remote.CheckWritable(context.Background(), "", target.id)
				}
				return remote.WriteSegment(context.Background(), "", target.id, sealed)
			}, func(err error) {
				simulated.writer.FinishAttempt(write, state, err, simulated.getClock())
				simulated.wakeAfter(0)
			})
		}
	}
}

// readRun reads the new entries of a group that the node leads, or that its results await. A segment sometimes ends early,
// as a full one does.
func (simulated *simulatedArchiver) readRun(group *archivedGroup, billionths uint64) (archive.Run, archive.StatedShare) {
	running := simulated.loadMark(group)
	stated := group.gate.StartRun(billionths)
	run := archive.Run{GroupID: uint32(group.id), RestorableIndex: group.gate.GetRestorableIndex(), PreviousIndex: group.gate.GetWrittenIndex()}
	lastIndex := group.gate.GetAwaitedIndex()
	if running != nil && group.leadership != nil {
		lastIndex = running.core.GetAppliedIndex()
	}
	if running == nil || lastIndex <= run.PreviousIndex {
		return run, stated
	}
	reader := running.core.OpenLogReader(run.PreviousIndex)
	for run.GetLastIndex() < min(lastIndex, reader.AppliedIndex) && (len(run.Entries) == 0 || simulated.DrawChance(0.9)) {
		commandsByEntry := reader.ReadCommands(run.GetLastIndex(), 1<<10)
		if len(commandsByEntry) == 0 {
			simulated.IncrementCounter("archive/entries_dropped")
			group.gate.SkipEntries(reader.AppliedIndex)
			run.Entries = nil
			break
		}
		for _, commands := range commandsByEntry {
			archived := slices.Clone(commands)
			for position, data := range commands {
				if group.id.GetKind() == pomonav1.GroupKind_GROUP_KIND_DECISION {
					command, _ := decision.OmitLargeValues(data[proposalIDBytes:])
					archived[position] = slices.Concat(data[:proposalIDBytes], command)
				}
			}
			run.Entries = append(run.Entries, archived)
		}
	}
	return run, stated
}
