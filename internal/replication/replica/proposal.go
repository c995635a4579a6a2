package replica

import (
	"fmt"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

const (
	// commandOverheadBytes is charged against PendingBytes for each command.
	commandOverheadBytes = 256
	// With pipelineEntryCount entries uncommitted, commands wait and share the
	// next entry, unless they already fill one.
	pipelineEntryCount = 4
	// A longer round trip allows one more entry, and one more round of reads, for each pipelineStep, up to maxPipelineStepCount.
	// Otherwise a request would wait for half a round trip before it is sent.
	pipelineStep         = 3 * time.Millisecond
	maxPipelineStepCount = 60
	// They wait for at most pipelineTicks after the last entry. On a slow disk, waiting for a commit would double their latency.
	pipelineTicks = ticksPerSecond / 2
	// outcomeTicks is how long a former leader waits to apply its own entries.
	// After a transfer it does so within milliseconds, and no request fails.
	outcomeTicks = ticksPerSecond / 2
)

// Outcome is the result of a proposal.
type Outcome struct {
	Result []byte
	// Index and Term are those of the entry that held the proposal.
	Index, Term uint64
	// Err is an [ErrOutcomeUnknown] if the proposal may still be applied. After
	// any other error it never is.
	Err error
}

type proposalKind int

const (
	proposalCommand proposalKind = iota
	proposalHash
	proposalArchiveMark
	// proposalEmpty only waits for an entry to be applied.
	proposalEmpty
)

type proposal struct {
	kind     proposalKind
	command  []byte
	done     func(Outcome)
	isUrgent bool
	// archivedIndex is set for proposalArchiveMark.
	archivedIndex uint64
}

func (proposal proposal) getSize() uint64 {
	return commandOverheadBytes + uint64(len(proposal.command))
}

type proposedEntry struct {
	position  wire.Position
	proposals []proposal
	// deadlineTick is set when leadership is lost.
	deadlineTick int64
}

type proposalQueue struct {
	queued   []proposal
	proposed []proposedEntry
	// pendingBytes is the size of both, and queuedBytes of the first.
	pendingBytes, queuedBytes uint64
	// lastEntryTick is when the last entry of proposed was appended.
	lastEntryTick int64
}

// Propose replicates command, and calls done exactly once, on the replica's
// thread. done must not call the replica.
func (replica *Replica) Propose(command []byte, done func(Outcome)) {
	replica.enqueueProposal(proposal{kind: proposalCommand, command: command, done: done})
}

// ProposeUrgently is like Propose, but no backlog refuses command. The caller must bound the rate of such commands.
func (replica *Replica) ProposeUrgently(command []byte, done func(Outcome)) {
	replica.enqueueProposal(proposal{kind: proposalCommand, command: command, done: done, isUrgent: true})
}

// ProposeStateHash is like Propose, for an entry at which every replica hashes
// its key space.
func (replica *Replica) ProposeStateHash(done func(Outcome)) {
	replica.enqueueProposal(proposal{kind: proposalHash, done: done})
}

func (replica *Replica) enqueueProposal(proposal proposal) {
	queue := &replica.proposals
	switch {
	case !replica.isLeader():
		proposal.done(Outcome{Err: replica.newNotLeaderError()})
	case proposal.isUrgent:
		queue.add(proposal)
	case queue.pendingBytes > 0 && queue.pendingBytes+proposal.getSize() > replica.limits.PendingBytes:
		proposal.done(Outcome{Err: fmt.Errorf("group %d has %d bytes of pending commands, and PendingBytes is %d: %w",
			replica.group, queue.pendingBytes, replica.limits.PendingBytes, ErrOverloaded)})
	case replica.hasBacklog():
		proposal.done(Outcome{Err: fmt.Errorf("group %d is waiting for a checkpoint: %w", replica.group, ErrOverloaded)})
	default:
		queue.add(proposal)
	}
}

func (queue *proposalQueue) add(proposal proposal) {
	queue.queued = append(queue.queued, proposal)
	queue.pendingBytes += proposal.getSize()
	queue.queuedBytes += proposal.getSize()
}

func (replica *Replica) countPipelineSteps() uint64 {
	return min(uint64(replica.handover.roundTrip/pipelineStep), maxPipelineStepCount)
}

func (replica *Replica) flushProposals() {
	queue := &replica.proposals
	for len(queue.queued) > 0 && !replica.isHandingOver() {
		uncommittedCount := replica.log.getLast().Index - replica.hardState.CommitIndex
		if uncommittedCount >= pipelineEntryCount+replica.countPipelineSteps() && queue.queuedBytes < replica.limits.MessageBytes &&
			replica.tickCount < queue.lastEntryTick+pipelineTicks {
			return
		}
		var payload wire.Payload
		var count int
		var size uint64
		for _, proposal := range queue.queued {
			if count > 0 && size+proposal.getSize() > replica.limits.MessageBytes {
				break
			}
			count, size = count+1, size+proposal.getSize()
			if proposal.kind != proposalCommand {
				payload.RequestsHash, payload.HashStartKeys = proposal.kind == proposalHash, replica.comparison.nextKeys
				payload.ArchivedIndex = proposal.archivedIndex
				break
			}
			payload.Commands = append(payload.Commands, proposal.command)
		}
		queue.proposed = append(queue.proposed, proposedEntry{
			position:  replica.proposePayload(payload),
			proposals: removePrefix(&queue.queued, count),
		})
		queue.queuedBytes, queue.lastEntryTick = queue.queuedBytes-size, replica.tickCount
	}
}

var payloadBuffers = sync.Pool{New: func() any { return new([]byte) }}

// proposePayload reuses its buffer, because the Raft library copies each entry that it appends. With a version that did
// not, every test that proposes twice would fail.
func (replica *Replica) proposePayload(payload wire.Payload) wire.Position {
	buffer := payloadBuffers.Get().(*[]byte)
	defer payloadBuffers.Put(buffer)
	*buffer = wire.AppendPayload((*buffer)[:0], payload)
	return replica.proposeEntry(*buffer)
}

// proposeEntry appends an entry. The replica must lead and not be handing over.
func (replica *Replica) proposeEntry(data []byte) wire.Position {
	requireSuccess(replica.node.Propose(data))
	replica.processReady()
	return replica.log.getLast()
}

// resolveProposals reports the outcome of the proposals that the applied entry
// at position held or replaced.
func (replica *Replica) resolveProposals(position wire.Position, results [][]byte) {
	queue := &replica.proposals
	for len(queue.proposed) > 0 {
		entry := queue.proposed[0]
		// Terms never decrease along a log, so an entry of an earlier term that
		// is not yet applied never will be.
		if position.IsBefore(entry.position) {
			return
		}
		removePrefix(&queue.proposed, 1)
		for index, proposal := range entry.proposals {
			outcome := Outcome{Index: position.Index, Term: position.Term}
			if entry.position != position {
				outcome = Outcome{Err: replica.newNotLeaderError()}
			} else if proposal.kind == proposalCommand {
				outcome.Result = results[index]
			}
			replica.finishProposal(proposal, outcome)
		}
	}
}

func (replica *Replica) finishProposal(proposal proposal, outcome Outcome) {
	replica.proposals.pendingBytes -= proposal.getSize()
	proposal.done(outcome)
}

// failUnproposed handles the loss of leadership.
func (replica *Replica) failUnproposed() {
	queue := &replica.proposals
	for _, proposal := range queue.queued {
		replica.finishProposal(proposal, Outcome{Err: replica.newNotLeaderError()})
	}
	queue.queued, queue.queuedBytes = nil, 0
	for index := range queue.proposed {
		if entry := &queue.proposed[index]; entry.deadlineTick == 0 {
			entry.deadlineTick = replica.tickCount + outcomeTicks
		}
	}
}

func (replica *Replica) tickProposals() {
	count := 0
	for _, entry := range replica.proposals.proposed {
		if entry.deadlineTick == 0 || replica.tickCount < entry.deadlineTick {
			break
		}
		count++
	}
	replica.abandonProposals(count)
}

// abandonProposals stops waiting for the oldest entryCount proposed entries.
func (replica *Replica) abandonProposals(entryCount int) {
	for _, entry := range removePrefix(&replica.proposals.proposed, entryCount) {
		err := replica.newOutcomeUnknownError()
		for _, proposal := range entry.proposals {
			replica.finishProposal(proposal, Outcome{Err: err})
		}
	}
}

func (replica *Replica) newOutcomeUnknownError() error {
	return fmt.Errorf("node %d lost leadership of group %d: %w", replica.nodeID, replica.group, ErrOutcomeUnknown)
}

// removePrefix removes and returns the first count elements of queue, which
// then retains no reference to them.
func removePrefix[Element any](queue *[]Element, count int) []Element {
	prefix := append([]Element(nil), (*queue)[:count]...)
	clear((*queue)[:count])
	*queue = (*queue)[count:]
	return prefix
}
