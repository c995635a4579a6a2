package backup_test

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRestoreKeepsTheOrderOfAnUnsentMergeThatHasCapacity(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 2)
	for position, name := range []string{"lenient", "strict"} {
		testutil.Must(cluster.operator.CreatePolicy(t.Context(), &pomonav1.CreatePolicyRequest{
			Name: name, Delta: 1e-7, Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: []float64{8, 2}[position]},
		}))
		cluster.enrollTokens(name, tokens[position:position+1])
	}
	cluster.createBackup()
	cluster.leaveUnansweredMerge(tokens[0], tokens[1])
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	response, err := cluster.operator.MergePatients(t.Context(), newMergeRequest(tokens[1], tokens[0]))
	if response.GetBudget().GetRemainingUnits() == 0 {
		t.Errorf("the merge into the strict policy returned %v, %v; expected a remaining allowance", response, err)
	}
}
