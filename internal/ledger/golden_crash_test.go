package ledger_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os/exec"
	"sync"
	"sync/atomic"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// keySpaceFileName has a line with the hash of each stored value, after the writing release has replayed the logs.
// Replicas compare these bytes, so a later release must store the same.
const keySpaceFileName = "key-spaces"

// startNodeProcess runs a sole node as a process. killUnderLoad ends it while transactions are in progress.
func (f *fixture) startNodeProcess(configPath string) (killUnderLoad func()) {
	const callerCount, minCommitCount = 8, 40
	node := exec.CommandContext(f.ctx, clustertest.BuildBinary(f.t), "ledger", "run", "--config", configPath)
	testutil.RequireNoError(f.t, node.Start())
	return func() {
		ctx, cancel := context.WithCancel(f.ctx)
		var callers sync.WaitGroup
		defer callers.Wait()
		defer cancel()
		var commitCount atomic.Int64
		for caller := range callerCount {
			callers.Go(func() {
				for number := caller; ctx.Err() == nil; number += callerCount {
					key := fmt.Sprint("load-", number)
					request := newReserveRequest(key, selectIndexes(f.indexes[number%patientCount], f.indexes[patientCount-1]))
					// The calls fail from the kill on.
					if _, err := f.operator.ReserveBudget(ctx, request); err != nil || number%5 == 0 {
						continue
					}
					if _, err := f.operator.CommitBudget(ctx, &pomonav1.CommitBudgetRequest{Key: key}); err == nil {
						commitCount.Add(1)
					}
				}
			})
		}
		testutil.WaitUntil(f.t, "transactions have committed", func() bool { return commitCount.Load() >= minCommitCount })
		testutil.RequireNoError(f.t, node.Process.Kill())
		testutil.RequireErrorText(f.t, node.Wait(), "killed")
	}
}

// appendKeySpace flushes machine, and appends a line for each key of its store.
func appendKeySpace(lines []byte, groupID uint32, machine statestore.StateMachine, store statestore.Store) []byte {
	machine.Flush()
	store.Scan(nil, nil, func(key, value []byte) bool {
		hash := sha256.Sum256(value)
		lines = fmt.Appendf(lines, "%d %q %x\n", groupID, key, hash[:8])
		return true
	})
	return lines
}
