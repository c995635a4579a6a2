package replication

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestStartProposalDoesNotWaitForAFullMailbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupID = 1
		// The loop does not run, so its mailbox fills.
		host := &Host{}
		host.loop = newLoop(host)
		host.runners = map[uint32]*runner{groupID: {host: host}}
		var errs []error
		for range mailboxCapacity + 1 {
			host.StartProposal(groupID, nil, time.Time{}, func(_ []byte, err error) { errs = append(errs, err) })
		}
		if len(errs) != 1 || !errors.Is(errs[0], ErrOverloaded) {
			t.Errorf("the errors are %v, expected one ErrOverloaded", errs)
		}
	})
}
