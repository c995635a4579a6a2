package replication

import (
	"context"
	"fmt"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// This file lets a node serve other nodes' small calls with no goroutine and no RPC of their own. The calls and
// their results travel as datagrams, and share writes with each other and with the Raft messages.

// SetDatagramHandler sets the receiver of other nodes' datagrams. handle owns payload. It runs on the goroutine
// that reads the sender's heartbeats, so it must not wait.
func (host *Host) SetDatagramHandler(handle func(senderID uint64, payload []byte)) {
	host.handleDatagram.Store(&handle)
}

func (host *Host) deliverDatagram(senderID uint64, payload []byte) {
	if handle := host.handleDatagram.Load(); handle != nil {
		(*handle)(senderID, payload)
	}
}

// SendDatagram sends payload, which must be small. It never blocks. Datagrams can be lost, and are reordered only
// when a connection is replaced.
func (host *Host) SendDatagram(nodeID uint64, payload []byte) {
	host.network.Send(&wire.Message{To: nodeID, Body: wire.Datagram(payload)})
	host.loop.requestPass()
}

// RunInOnePass calls start, whose calls of StartProposal and StartQuery then usually share one sync, and one write to each
// peer. Other requests are delayed meanwhile, by up to a tick, so start should not wait.
func (host *Host) RunInOnePass(start func()) {
	loop := host.loop
	loop.posterCount.Add(1)
	start()
	if loop.posterCount.Add(-1); loop.isAwaitingPoster.Swap(false) {
		loop.requestPass()
	}
}

// StartProposal is like [Host.Propose], but passes the result to done, which must not block. It drops a command
// that is still queued at deadline, unless that is zero. If the replica stops, done may never be called.
// StartProposal never waits: if the mailbox of the loop is full, the result is an [ErrOverloaded].
func (host *Host) StartProposal(groupID uint32, command []byte, deadline time.Time, done func([]byte, error)) {
	host.StartFilteredProposal(groupID, command, deadline, nil, done)
}

// ResultFilter receives the outcome of an applied command on the replica's thread. It must not block, and must call done
// once, then or later.
type ResultFilter func(groupID uint32, command []byte, outcome Outcome, done func([]byte, error))

// StartFilteredProposal is like [Host.StartProposal], but a result passes through filter, unless that is nil.
func (host *Host) StartFilteredProposal(groupID uint32, command []byte, deadline time.Time, filter ResultFilter, done func([]byte, error)) {
	host.startRequest(groupID, deadline, done, func(runner *runner) {
		runner.core.Propose(command, func(outcome Outcome) {
			if filter != nil && outcome.Err == nil {
				filter(groupID, command, outcome, done)
			} else {
				done(outcome.Result, outcome.Err)
			}
		})
	})
}

// StartQuery is to [Host.Query] what [Host.StartProposal] is to [Host.Propose].
func (host *Host) StartQuery(groupID uint32, query []byte, deadline time.Time, done func([]byte, error)) {
	host.startRequest(groupID, deadline, done, func(runner *runner) {
		runner.core.RequestRead(func(err error) {
			if err != nil {
				done(nil, err)
				return
			}
			runner.Submit(replica.QueueApply, func() { done(runner.runQuery(query)) }, nil)
		})
	})
}

func (runner *runner) runQuery(query []byte) (result []byte, err error) {
	err = runner.readMachine(func(machine statestore.StateMachine) { result = machine.Query(query) })
	return result, err
}

func (host *Host) startRequest(groupID uint32, deadline time.Time, done func([]byte, error), start func(*runner)) {
	runner, err := host.getRunner(groupID)
	if err != nil || isClosed(runner.stopped) {
		done(nil, newNoReplicaError(groupID))
		return
	}
	call := func() {
		if deadline.IsZero() || time.Until(deadline) > 0 {
			start(runner)
		} else {
			done(nil, context.DeadlineExceeded)
		}
	}
	select {
	case host.loop.mailbox <- event{runner: runner, call: call}:
	default:
		done(nil, fmt.Errorf("%d events precede a call to group %d: %w", mailboxCapacity, groupID, ErrOverloaded))
	}
}
