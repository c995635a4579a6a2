package router

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
)

const (
	// windowBytes bounds the large commands of one group that were proposed in the last maxWindowTime and
	// have no outcome. A larger command takes the whole window.
	windowBytes = 1536 << 10
	// maxWindowTime guarantees 25 chunks of 1 MiB a second, whatever the round trip. It also leaves a lasting
	// backlog in the log, where admission measures it.
	maxWindowTime = 40 * time.Millisecond
)

// proposalSet holds the large commands that this node has received for one group and that have no outcome yet.
// A proposal stays in the set after its callers have left, because it stays in the log, so a retry waits for
// it and adds no second copy. The zero value is empty, and is safe for concurrent use.
//
// A log commits in order, so a small command waits for every large one before it. Large commands therefore
// queue here, in order of arrival, where small ones pass them. journal/large-entries.md has the measurements.
type proposalSet struct {
	mutex     sync.Mutex // guards proposals and the pointer window
	proposals []*sharedProposal
	window    *semaphore.Weighted
}

type sharedProposal struct {
	command []byte
	// done is closed once result is set. result stays nil if the first caller left before the command was proposed.
	done   chan struct{}
	result *peerv1.CallResult
}

// joinProposal returns the result of the proposal of command that is in progress. If there is none, it starts
// propose once the window allows it. propose returns nil if ctx has ended before the proposal, and must not depend on ctx after that.
func (set *proposalSet) joinProposal(
	ctx context.Context, command []byte, propose func() *peerv1.CallResult,
) *peerv1.CallResult {
	for ctx.Err() == nil {
		proposal := set.findOrStartProposal(ctx, command, propose)
		select {
		case <-proposal.done:
			if proposal.result != nil {
				return proposal.result
			}
		case <-ctx.Done():
		}
	}
	return newUnavailableResult(ctx.Err())
}

// findOrStartProposal needs no hash of command: the set is small, and two commands differ in their first bytes.
func (set *proposalSet) findOrStartProposal(ctx context.Context, command []byte, propose func() *peerv1.CallResult) *sharedProposal {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, proposal := range set.proposals {
		if bytes.Equal(proposal.command, command) {
			return proposal
		}
	}
	if set.window == nil {
		set.window = semaphore.NewWeighted(windowBytes)
	}
	proposal := &sharedProposal{command: command, done: make(chan struct{})}
	set.proposals = append(set.proposals, proposal)
	go func() {
		if weight := int64(min(len(command), windowBytes)); set.window.Acquire(ctx, weight) == nil {
			releaseWindow := func() { set.window.Release(weight) }
			timer := time.AfterFunc(maxWindowTime, releaseWindow)
			if proposal.result = propose(); timer.Stop() {
				releaseWindow()
			}
		}
		set.mutex.Lock()
		defer set.mutex.Unlock()
		set.proposals = slices.DeleteFunc(set.proposals, func(other *sharedProposal) bool { return other == proposal })
		close(proposal.done)
	}()
	return proposal
}
