package backup_test

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// backUpTwoPolicies returns a token of a lenient policy, and one whose policy has no capacity at the first one's order.
func backUpTwoPolicies(t *testing.T) (*fixture, []client.Token) {
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 2)
	for position, name := range []string{"lenient", "strict"} {
		testutil.Must(cluster.operator.CreatePolicy(t.Context(), &pomonav1.CreatePolicyRequest{
			Name: name, Delta: 1e-7, Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: []float64{8, 2}[position]},
		}))
		cluster.enrollTokens(name, tokens[position:position+1])
	}
	cluster.createBackup()
	return cluster, tokens
}

func TestRestoreKeepsTheOrderOfALoggedMergeThatHasCapacity(t *testing.T) {
	t.Parallel()
	cluster, tokens := backUpTwoPolicies(t)
	request := newMergeRequest(tokens[1], tokens[0])
	// This call writes no receipt.
	expectedUnits := testutil.Must(cluster.operator.LedgerServiceClient.MergePatients(t.Context(), request)).Budget.RemainingUnits
	flags := cluster.exportLogs()
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore(flags...)).RestoreID, cluster.LedgerNodes...)
	response, err := cluster.operator.MergePatients(t.Context(), request)
	if units := response.GetBudget().GetRemainingUnits(); units == 0 || units != expectedUnits {
		t.Errorf("the repeated merge returned %v, %v; expected remaining_units %d", response, err, expectedUnits)
	}
}

func TestRestoreKeepsTheOrderOfAnUnsentMergeThatHasCapacity(t *testing.T) {
	t.Parallel()
	cluster, tokens := backUpTwoPolicies(t)
	cluster.leaveUnansweredMerge(tokens[0], tokens[1])
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	response, err := cluster.operator.MergePatients(t.Context(), newMergeRequest(tokens[1], tokens[0]))
	if response.GetBudget().GetRemainingUnits() == 0 {
		t.Errorf("the merge into the strict policy returned %v, %v; expected a remaining allowance", response, err)
	}
}
