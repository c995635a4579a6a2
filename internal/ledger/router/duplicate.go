package router

import (
	"bytes"
	"context"
	"slices"
	"sync"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
)

// proposalSet holds the large commands that this node has proposed to one group and that have no outcome yet.
// A proposal stays in the set after its callers have left, because it stays in the log, so a retry waits for
// it and adds no second copy. The zero value is empty, and is safe for concurrent use.
type proposalSet struct {
	mutex     sync.Mutex // guards proposals
	proposals []*sharedProposal
}

type sharedProposal struct {
	command []byte
	// done is closed once result is set.
	done   chan struct{}
	result *peerv1.CallResult
}

// joinProposal returns the result of the proposal of command that is in progress. If there is none, it starts
// propose, which must not depend on ctx.
func (set *proposalSet) joinProposal(
	ctx context.Context, command []byte, propose func() *peerv1.CallResult,
) *peerv1.CallResult {
	if err := ctx.Err(); err != nil {
		return newUnavailableResult(err)
	}
	proposal := set.findOrStartProposal(command, propose)
	select {
	case <-proposal.done:
		return proposal.result
	case <-ctx.Done():
		return newUnavailableResult(ctx.Err())
	}
}

// findOrStartProposal needs no hash of command: the set is small, and two commands differ in their first bytes.
func (set *proposalSet) findOrStartProposal(command []byte, propose func() *peerv1.CallResult) *sharedProposal {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, proposal := range set.proposals {
		if bytes.Equal(proposal.command, command) {
			return proposal
		}
	}
	proposal := &sharedProposal{command: command, done: make(chan struct{})}
	set.proposals = append(set.proposals, proposal)
	go func() {
		proposal.result = propose()
		set.mutex.Lock()
		defer set.mutex.Unlock()
		set.proposals = slices.DeleteFunc(set.proposals, func(other *sharedProposal) bool { return other == proposal })
		close(proposal.done)
	}()
	return proposal
}
