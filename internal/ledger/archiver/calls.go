package archiver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// maxWaitDuration bounds a result's wait, and so the memory of the waiting results, while a snapshot is being written.
const maxWaitDuration = 10 * time.Second

// ErrUnavailable is the error of a call that needs the archive while it cannot be written.
var ErrUnavailable = errors.New("the archive cannot be written")

// heldResult is a result that waits for the archive.
type heldResult struct {
	result []byte
	done   func([]byte, error)
	// isShown makes a failure carry the result, with which a coordinator continues a withdrawal at a kept token.
	isShown bool
}

func (held heldResult) fail(cause error) {
	if !held.isShown {
		held.result = nil
	}
	held.done(held.result, newUnavailableError(cause))
}

func newUnavailableError(cause error) error {
	return fmt.Errorf("%w, so a restore could lose the call's effect; repeat the call until it succeeds: %w", ErrUnavailable, cause)
}

// isRequiredLocked reports whether the group's results wait. In an upgraded ledger they do from its first snapshot, so that
// rounds continue while that is written. A node that has no placement cannot tell, and waits.
func (archiver *Archiver) isRequiredLocked(group *group) bool {
	current := archiver.placements.GetPlacement()
	return archiver.epoch.Key != nil &&
		(current.Archive.GetIsRequired() || current.Version == 0 || group.gate.GetRestorableIndex() > 0 || archiver.isAdded(group.id))
}

// lockGate locks group, and gives its gate the replica's last mark. It returns the replica's barrier index.
func (archiver *Archiver) lockGate(group *group) (mark replication.ArchiveMark, barrierIndex uint64) {
	mark, barrierIndex, err := archiver.host.GetArchiveState(uint32(group.id))
	if err != nil {
		// The replica has stopped, and any entry may be a barrier.
		barrierIndex = ^uint64(0)
	}
	group.mutex.Lock()
	group.gate.RecordRestorable(mark.Index, mark.CoveredIndex)
	return mark, barrierIndex
}

// IsArchived reports whether a restore would have a group's log up to index, or the group's results do not wait for that.
func (archiver *Archiver) IsArchived(id sharding.GroupID, index uint64) bool {
	group := archiver.groups[id]
	archiver.lockGate(group)
	defer group.mutex.Unlock()
	return group.gate.IsArchived(index) || !archiver.isRequiredLocked(group)
}

// updateGate calls update under the group's lock, and then delivers the results that no longer wait.
func (archiver *Archiver) updateGate(group *group, update func()) {
	archiver.lockGate(group)
	update()
	released := group.gate.TakeReleased()
	if !archiver.isRequiredLocked(group) {
		released = append(released, group.gate.TakeExpired(time.Now())...)
	}
	group.mutex.Unlock()
	for _, held := range released {
		held.done(held.result, nil)
	}
}

// deliverAndUnlock delivers held once index is archived. Index zero is no wait.
func (archiver *Archiver) deliverAndUnlock(group *group, index uint64, held heldResult) {
	mustWait := !group.gate.IsArchived(index) && archiver.isRequiredLocked(group)
	outage := archiver.outage.Load()
	if mustWait && outage == nil {
		group.gate.AddWaiter(index, held, time.Now())
		archiver.waitCount.Add(1)
	}
	needsWakeup := !group.isUrgent && group.gate.IsUrgent()
	group.isUrgent = group.isUrgent || needsWakeup
	group.mutex.Unlock()
	if needsWakeup {
		notify(archiver.wakeups)
	}
	if !mustWait {
		held.done(held.result, nil)
	} else if outage != nil {
		held.fail(*outage)
	}
}

// newFilter returns the function through which the result of every command without [RuleNoWait] passes.
func (archiver *Archiver) newFilter(isSampled bool) replication.ResultFilter {
	return func(groupID uint32, command []byte, outcome replication.Outcome, done func([]byte, error)) {
		id := sharding.GroupID(groupID)
		group, awaitedIndex := archiver.groups[id], outcome.Index
		_, barrierIndex := archiver.lockGate(group)
		rule := FindRule(id, command, isSampled)
		if rule == RuleCountAdmission {
			group.gate.ShareDivisor = max(group.gate.ShareDivisor, ReadShareDivisor(outcome.Result))
		}
		if rule == RuleCountHold || rule == RuleCountAdmission {
			var isCounted bool
			policies := archiver.GetPolicies()
			group.costUnits, isCounted = AppendCosts(group.costUnits[:0], id, command, outcome.Result, policies)
			if !isCounted || !isSampled && group.gate.AdmitCosts(outcome.Index, outcome.Term, barrierIndex, group.costUnits, policies) {
				awaitedIndex = 0
			}
		}
		if rule == RuleWait {
			if study := findPinnedStudy(id, command); study != "" {
				done = archiver.delayPinResult(group, study, done)
			}
		}
		archiver.deliverAndUnlock(group, awaitedIndex, heldResult{outcome.Result, done, rule == RuleApplyAndWait})
	}
}

// selectFilter returns nil for a command whose result never waits, and an error for one that must not be proposed now.
func (archiver *Archiver) selectFilter(id sharding.GroupID, command []byte, isSampled bool) (replication.ResultFilter, error) {
	rule := FindRule(id, command, isSampled)
	if outage := archiver.outage.Load(); outage != nil && archiver.wouldWait(id, rule, command, isSampled) {
		return nil, fmt.Errorf("%w, so %s has refused the call: %w", ErrUnavailable, id, *outage)
	}
	switch {
	case rule == RuleNoWait:
		return nil, nil
	case isSampled:
		return archiver.sampledFilter, nil
	}
	return archiver.plainFilter, nil
}

// wouldWait reports whether this node leads, and can tell that command would have an effect without an answer.
func (archiver *Archiver) wouldWait(id sharding.GroupID, rule Rule, command []byte, isSampled bool) bool {
	group := archiver.groups[id]
	if group == nil || rule == RuleNoWait || rule == RuleApplyAndWait {
		return false
	}
	archiver.lockGate(group)
	defer group.mutex.Unlock()
	if !group.isLeading || !archiver.isRequiredLocked(group) {
		return false
	} else if rule == RuleWait {
		return true
	}
	policies := archiver.GetPolicies()
	costUnits, isKnown := appendExpectedCosts(group.costUnits[:0], id, command, policies)
	return isKnown && (isSampled || !group.gate.HasRoom(costUnits, policies))
}

// StartProposal is [replication.Host.StartProposal] behind the gate. It allocates nothing unless the result waits.
func (archiver *Archiver) StartProposal(groupID uint32, command []byte, isSampled bool, deadline time.Time, done func([]byte, error)) {
	if filter, err := archiver.selectFilter(sharding.GroupID(groupID), command, isSampled); err != nil {
		done(nil, err)
	} else {
		archiver.host.StartFilteredProposal(groupID, command, deadline, filter, done)
	}
}

// Propose is [replication.Host.Propose] behind the gate. It calls onApplied, which may be nil, before a result waits there.
func (archiver *Archiver) Propose(ctx context.Context, groupID uint32, command []byte, isSampled bool, onApplied func()) ([]byte, error) {
	filter, err := archiver.selectFilter(sharding.GroupID(groupID), command, isSampled)
	if err != nil {
		return nil, err
	}
	outcome, err := archiver.host.ProposeEntry(ctx, groupID, command)
	if err != nil || filter == nil {
		return outcome.Result, err
	}
	if onApplied != nil {
		onApplied()
	}
	return waitForResult(ctx, func(done func([]byte, error)) { filter(groupID, command, outcome, done) })
}

// StartQuery is [replication.Host.StartQuery] behind the gate.
func (archiver *Archiver) StartQuery(groupID uint32, query []byte, deadline time.Time, done func([]byte, error)) {
	if study := findResultStudy(sharding.GroupID(groupID), query); study != "" {
		done = archiver.delayStudyResult(archiver.groups[sharding.GroupID(groupID)], study, done)
	}
	if !IsGatedQuery(sharding.GroupID(groupID), query) {
		archiver.host.StartQuery(groupID, query, deadline, done)
		return
	}
	archiver.host.StartQuery(groupID, query, deadline, func(result []byte, err error) {
		if err != nil {
			done(nil, err)
		} else {
			archiver.deliverQueryResult(sharding.GroupID(groupID), result, done)
		}
	})
}

// Query is [replication.Host.Query] behind the gate.
func (archiver *Archiver) Query(ctx context.Context, groupID uint32, query []byte) ([]byte, error) {
	result, err := archiver.host.Query(ctx, groupID, query)
	if study := findResultStudy(sharding.GroupID(groupID), query); study != "" && err == nil {
		return waitForResult(ctx, func(done func([]byte, error)) {
			archiver.delayStudyResult(archiver.groups[sharding.GroupID(groupID)], study, done)(result, nil)
		})
	}
	if err != nil || !IsGatedQuery(sharding.GroupID(groupID), query) {
		return result, err
	}
	return waitForResult(ctx, func(done func([]byte, error)) { archiver.deliverQueryResult(sharding.GroupID(groupID), result, done) })
}

func (archiver *Archiver) deliverQueryResult(id sharding.GroupID, result []byte, done func([]byte, error)) {
	group := archiver.groups[id]
	archiver.deliverAndUnlock(group, archiver.lockQueryGate(group, result), heldResult{result: result, done: done})
}

// QueryLocal queries this node's replica, which may be a follower. It fails where the leader's result would wait.
func (archiver *Archiver) QueryLocal(groupID uint32, query []byte) (result []byte, err error) {
	id := sharding.GroupID(groupID)
	err = archiver.host.ReadLocal(groupID, func(machine statestore.StateMachine) { result = machine.Query(query) })
	if err != nil || !IsGatedQuery(id, query) {
		return result, err
	}
	group := archiver.groups[id]
	barrierIndex := archiver.lockQueryGate(group, result)
	defer group.mutex.Unlock()
	if !group.gate.IsArchived(barrierIndex) && archiver.isRequiredLocked(group) {
		return nil, errUnarchivedBarrier
	}
	return result, nil
}

var errUnarchivedBarrier = errors.New("the replica has applied a command that is not known to be archived")

// Flush waits up to timeout until the archive has all that this node has applied as a leader.
func (archiver *Archiver) Flush(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	groupIDs := archiver.listGroupIDs()
	results := make(chan struct{}, len(groupIDs))
	for _, id := range groupIDs {
		group, appliedIndex := archiver.groups[sharding.GroupID(id)], archiver.host.GetAppliedIndex(id)
		if archiver.lockGate(group); !group.isLeading || group.gate.NeedsSnapshot() {
			appliedIndex = 0
		}
		archiver.deliverAndUnlock(group, appliedIndex, heldResult{done: func([]byte, error) { results <- struct{}{} }})
	}
	for range groupIDs {
		select {
		case <-results:
		case <-ctx.Done():
		}
	}
}

func (archiver *Archiver) confirmLeadership(ctx context.Context, id sharding.GroupID) error {
	return archiver.host.Read(ctx, uint32(id), func(statestore.StateMachine) {})
}

// waitForResult returns what start passes to done, unless ctx ends first.
func waitForResult(ctx context.Context, start func(done func([]byte, error))) ([]byte, error) {
	type answer struct {
		result []byte
		err    error
	}
	answers := make(chan answer, 1)
	start(func(result []byte, err error) { answers <- answer{result, err} })
	select {
	case answer := <-answers:
		return answer.result, answer.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
