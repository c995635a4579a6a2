package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// transferTimeout exceeds the time after which Raft abandons a transfer.
const transferTimeout = 5 * time.Second

// callCore calls start on the replica's thread, and waits for the value that it
// passes to done. isStarted is false if start was not and will not be called.
func callCore[Value any](
	ctx context.Context, host *Host, groupID uint32, start func(core *replica.Replica, done func(Value)),
) (value Value, isStarted bool, err error) {
	runner, err := host.getRunner(groupID)
	if err != nil {
		return value, false, err
	}
	values := make(chan Value, 1)
	isStarted = runner.post(ctx.Done(), func() { start(runner.core, func(value Value) { values <- value }) })
	if isStarted {
		select {
		case value = <-values:
			return value, true, nil
		case <-ctx.Done():
		case <-runner.stopped:
		}
	}
	return value, isStarted, cmp.Or(ctx.Err(), newNoReplicaError(groupID))
}

// changeCore is callCore for a request that changes the group.
func changeCore[Value any](
	ctx context.Context, host *Host, groupID uint32, start func(core *replica.Replica, done func(Value)),
) (Value, error) {
	value, isStarted, err := callCore(ctx, host, groupID, start)
	switch {
	case err == nil || !isStarted:
		return value, err
	case errors.Is(err, ErrNoReplica):
		return value, fmt.Errorf("replica of group %d stopped: %w", groupID, ErrOutcomeUnknown)
	default:
		return value, fmt.Errorf("group %d: %w: %w", groupID, ErrOutcomeUnknown, err)
	}
}

// Propose replicates command, and returns the result of applying it. It takes
// ownership of command. After [ErrOutcomeUnknown], which also wraps ctx.Err()
// when ctx ends first, the command may still be applied; after any other error
// ([NotLeaderError], [ErrOverloaded], [ErrNoReplica]) it never is.
func (host *Host) Propose(ctx context.Context, groupID uint32, command []byte) ([]byte, error) {
	outcome, err := host.ProposeEntry(ctx, groupID, command)
	return outcome.Result, err
}

// ProposeEntry is like [Host.Propose], but also returns the position of the command's entry.
func (host *Host) ProposeEntry(ctx context.Context, groupID uint32, command []byte) (Outcome, error) {
	if len(command) > MaxCommandBytes {
		return Outcome{}, fmt.Errorf("command for group %d has %d bytes, expected at most %d",
			groupID, len(command), MaxCommandBytes)
	}
	outcome, err := changeCore(ctx, host, groupID, func(core *replica.Replica, done func(Outcome)) {
		core.Propose(command, done)
	})
	return outcome, cmp.Or(err, outcome.Err)
}

// ProposeUrgently is like [Host.Propose], but never returns [ErrOverloaded]. It is for small commands that must
// continue under any load, and whose rate the caller bounds.
func (host *Host) ProposeUrgently(ctx context.Context, groupID uint32, command []byte) ([]byte, error) {
	outcome, err := changeCore(ctx, host, groupID, func(core *replica.Replica, done func(Outcome)) {
		core.ProposeUrgently(command, done)
	})
	return outcome.Result, cmp.Or(err, outcome.Err)
}

// Query runs a linearizable query on the leader. Other replicas return a
// [NotLeaderError].
func (host *Host) Query(ctx context.Context, groupID uint32, query []byte) ([]byte, error) {
	var result []byte
	err := host.Read(ctx, groupID, func(machine statestore.StateMachine) { result = machine.Query(query) })
	return result, err
}

// Read is like [Host.Query], but calls read with the state machine under its
// read lock. read must not block or retain the state machine.
func (host *Host) Read(ctx context.Context, groupID uint32, read func(machine statestore.StateMachine)) error {
	runner, err := host.getRunner(groupID)
	if err != nil {
		return err
	}
	// If the replica is restarted meanwhile, runner has stopped and refuses.
	readErr, _, err := callCore(ctx, host, groupID, (*replica.Replica).RequestRead)
	if err := cmp.Or(err, readErr); err != nil {
		return err
	}
	return runner.readMachine(read)
}

// ReadLocal calls read with the local state machine under its read lock. The
// state is committed but may be stale. read must not block or retain the state
// machine. Before the replica has recovered, the error is [ErrRecovering].
func (host *Host) ReadLocal(groupID uint32, read func(machine statestore.StateMachine)) error {
	runner, err := host.getRunner(groupID)
	if err != nil {
		return err
	}
	if view := runner.getView(); !view.hasRecovered && !view.isStopped {
		return fmt.Errorf("group %d: %w", groupID, ErrRecovering)
	}
	return runner.readMachine(read)
}

func (runner *runner) readMachine(read func(machine statestore.StateMachine)) error {
	return runner.runReader(func() { runner.core.ReadMachine(read) })
}

// WatchApplied returns a channel that is closed when the local state machine
// next changes, or the replica recovers or stops. Call it before reading the state.
func (host *Host) WatchApplied(groupID uint32) (<-chan struct{}, error) {
	runner, err := host.getRunner(groupID)
	if err != nil {
		return nil, err
	}
	_, changed, err := runner.watchView(&runner.appliedChanged)
	return changed, err
}

// WatchLeadership returns the current leadership, and a channel that is closed
// when it changes or the replica stops. It is cheap enough for every request.
func (host *Host) WatchLeadership(groupID uint32) (Leadership, <-chan struct{}, error) {
	runner, err := host.getRunner(groupID)
	if err != nil {
		return Leadership{}, nil, err
	}
	view, changed, err := runner.watchView(&runner.leadershipChanged)
	return view.leadership, changed, err
}

// GetStatus describes a running replica.
func (host *Host) GetStatus(groupID uint32) (Status, error) {
	status, _, err := callCore(context.Background(), host, groupID, func(core *replica.Replica, done func(Status)) {
		done(core.GetStatus())
	})
	return status, err
}

// ListStatuses describes every running replica, in ascending order of group.
func (host *Host) ListStatuses() []Status {
	var statuses []Status
	for _, groupID := range host.listRunningGroups() {
		if status, err := host.GetStatus(groupID); err == nil {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

func (host *Host) changeMembership(ctx context.Context, groupID uint32, kind replica.ChangeKind, nodeID uint64) error {
	changeErr, err := changeCore(ctx, host, groupID, func(core *replica.Replica, done func(error)) {
		core.ChangeMembership(kind, nodeID, done)
	})
	return cmp.Or(err, changeErr)
}

// AddLearner adds nodeID as a learner; that node must call [Host.StartReplica].
// Like the other membership changes, it must be called on the leader, succeeds
// if the change is already made, and returns [ErrMembershipChange] while
// another change is in progress.
func (host *Host) AddLearner(ctx context.Context, groupID uint32, nodeID uint64) error {
	return host.changeMembership(ctx, groupID, replica.AddLearner, nodeID)
}

// PromoteLearner makes a learner a voter. It returns [ErrMembershipChange]
// until the learner has recovered and caught up.
func (host *Host) PromoteLearner(ctx context.Context, groupID uint32, nodeID uint64) error {
	return host.changeMembership(ctx, groupID, replica.PromoteLearner, nodeID)
}

// RemoveMember removes a voter or a learner, unless the active voters that
// remain would be no quorum. A leader that is asked to remove itself transfers
// leadership instead, and returns a [NotLeaderError].
func (host *Host) RemoveMember(ctx context.Context, groupID uint32, nodeID uint64) error {
	return host.changeMembership(ctx, groupID, replica.RemoveMember, nodeID)
}

// TransferLeadership waits until the voter nodeID leads. It must be called on
// the leader.
func (host *Host) TransferLeadership(ctx context.Context, groupID uint32, nodeID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	transferErr, _, err := callCore(ctx, host, groupID, func(core *replica.Replica, done func(error)) {
		done(core.TransferLeadership(nodeID))
	})
	if err := cmp.Or(err, transferErr); err != nil {
		return err
	}
	for {
		leadership, changed, err := host.WatchLeadership(groupID)
		if err != nil || leadership.LeaderID == nodeID {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("transfer leadership of group %d to node %d: %w", groupID, nodeID, ctx.Err())
		}
	}
}

// ResignLeaderships hands every group that this host leads to a caught-up
// voter, where there is one, and waits until those lead or timeout has passed.
func (host *Host) ResignLeaderships(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var running sync.WaitGroup
	for _, groupID := range host.listRunningGroups() {
		running.Go(func() {
			isResigning, _, _ := callCore(ctx, host, groupID,
				func(core *replica.Replica, done func(bool)) { done(core.ResignLeadership()) })
			for isResigning && ctx.Err() == nil {
				leadership, changed, err := host.WatchLeadership(groupID)
				if err != nil {
					return
				}
				if leadership.LeaderID != 0 && leadership.LeaderID != host.config.NodeID {
					host.config.Logger.Info("leadership handed over", "group", groupID, "successor", leadership.LeaderID)
					return
				}
				select {
				case <-changed:
				case <-ctx.Done():
				}
			}
		})
	}
	running.Wait()
}

// WaitForAbsences waits up to timeout until [replica.Replica.IsAbsenceDue] is false for every replica.
func (host *Host) WaitForAbsences(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	checkAbsence := func(core *replica.Replica, done func(bool)) { done(core.IsAbsenceDue()) }
	for _, groupID := range host.listRunningGroups() {
		for {
			if isDue, _, _ := callCore(ctx, host, groupID, checkAbsence); !isDue {
				break
			}
			time.Sleep(replica.TickInterval)
		}
	}
}

// AnnounceStop makes every replica leave its group's Raft for good, and waits up to timeout until each has told enough
// peers that its next start needs no others. Every node must be at cluster version 3 or later.
func (host *Host) AnnounceStop(timeout time.Duration) {
	if host.runLifecycle(func() { host.hasAnnouncedStop.Store(true) }) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var running sync.WaitGroup
	for _, groupID := range host.listRunningGroups() {
		running.Go(func() {
			// After a failure, the next start waits as it does after a crash.
			_, _, _ = callCore(ctx, host, groupID, func(core *replica.Replica, done func(struct{})) {
				core.AnnounceStop(func() { done(struct{}{}) })
			})
		})
	}
	running.Wait()
}

// SetLeaderRankings calls [replica.Replica.SetLeaderRankings]. Give every replica of the group the same rankings.
func (host *Host) SetLeaderRankings(groupID uint32, rankings ...[]uint64) error {
	_, _, err := callCore(context.Background(), host, groupID, func(core *replica.Replica, done func(struct{})) {
		core.SetLeaderRankings(rankings...)
		done(struct{}{})
	})
	return err
}
