package ledger_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Each transaction is sent to every node at once, so its tries reserve under different granted sequence numbers.
func TestConcurrentTriesOfSmallTransactionsUseEachAllowanceOnce(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	const namedCount = 6
	transactionCount := int(capacityUnits / costUnits)
	var nodes []*ledgerclient.Client
	for _, nodeID := range f.ListNodeIDs() {
		nodes = append(nodes, f.NewClient("operator/admin", nodeID))
	}
	// A burst makes each node ask each decision group for a grant.
	var running sync.WaitGroup
	for number := range 60 {
		running.Go(func() {
			key, node := fmt.Sprint("first-", number), nodes[number%len(nodes)]
			testutil.Must(node.ReserveBudget(f.ctx, newReserveRequest(key, selectIndexes(f.indexes[namedCount+number]))))
			testutil.Must(node.ReleaseBudget(f.ctx, &pomonav1.ReleaseBudgetRequest{Key: key}))
		})
	}
	running.Wait()
	var admittedCount atomic.Uint64
	for number := range transactionCount + 1 {
		// A try that lost to another may hold allowance until its release is settled.
		f.waitUntilSettled()
		key := fmt.Sprint("key-", number)
		for _, node := range nodes {
			running.Go(func() {
				response, err := node.ReserveBudget(f.ctx, newReserveRequest(key, selectTokens(f.tokens[:namedCount]...)))
				if err != nil {
					t.Errorf("reserve %s: %v", key, err)
				}
				admittedCount.Add(response.GetTransaction().GetAdmittedCount())
			})
		}
		running.Wait()
		testutil.Must(f.operator.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: key}))
	}
	checkEqual(t, "admitted patients of all tries", admittedCount.Load(), uint64(transactionCount*namedCount*len(nodes)))
	for position := range namedCount {
		f.checkBudget(position, uint64(transactionCount)*costUnits, 0)
	}
}
