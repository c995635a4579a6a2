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

// listNodesWithSequenceGrants returns a client for each node, after a burst of transactions on the last patients that makes
// each node ask each decision group for sequence numbers.
func (f *fixture) listNodesWithSequenceGrants() (nodes []*ledgerclient.Client) {
	for _, nodeID := range f.ListNodeIDs() {
		nodes = append(nodes, f.NewClient("operator/admin", nodeID))
	}
	var running sync.WaitGroup
	for number := range 60 {
		running.Go(func() {
			key, node := fmt.Sprint("first-", number), nodes[number%len(nodes)]
			testutil.Must(node.ReserveBudget(f.ctx, newReserveRequest(key, selectIndexes(f.indexes[patientCount-1-number]))))
			testutil.Must(node.ReleaseBudget(f.ctx, &pomonav1.ReleaseBudgetRequest{Key: key}))
		})
	}
	running.Wait()
	return nodes
}

func TestSmallTransactionsOfABatchKeepTheFloor(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	// The allowance covers three charges, and its upper half only one.
	testutil.Must(f.operator.UpdatePolicy(f.ctx, &pomonav1.UpdatePolicyRequest{Name: "standard", TransactionFloor: new(0.5)}))
	node, request := f.listNodesWithSequenceGrants()[0], &pomonav1.BatchTransactionsRequest{}
	for number := range 8 {
		request.Calls = append(request.Calls, newReserveCall(fmt.Sprint("key-", number), f.indexes[:3]...))
	}
	testutil.Must(node.BatchTransactions(f.ctx, request))
	for position := range 3 {
		f.checkBudget(position, 0, costUnits)
	}
}

// Each transaction is sent to every node at once, so its tries reserve under different granted sequence numbers.
func TestConcurrentTriesOfSmallTransactionsUseEachAllowanceOnce(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	const namedCount = 6
	transactionCount := int(capacityUnits / costUnits)
	nodes := f.listNodesWithSequenceGrants()
	var running sync.WaitGroup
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
