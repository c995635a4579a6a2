package allowance

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func checkOutput(t *testing.T, output string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
			t.Errorf("output lacks %q:\n%s", expected, output)
		}
	}
}

// The agents' accounts know of the patients whom training has exhausted, and leave them out. Only the ledger knows of the others.
func TestDepletedCohortPausesUncharged(t *testing.T) {
	t.Parallel()
	const patientCount, trainedCount, importedCount = 240, 27, 30
	// The catalog is alone on the second node.
	placement := &config.Placement{Shards: [][]uint64{{1}, {1}}, DecisionGroups: [][]uint64{{1}}, Catalog: []uint64{2}}
	consortium := startConsortium(t, localcluster.Topology{
		LedgerNodeCount: 2, ReplicaCount: 1, ShardCount: 2, DecisionGroupCount: 1, AggregatorCount: 1, Placement: placement,
	}, patientCount, 1)
	ctx := t.Context()
	sweep := testutil.Must(consortium.operator.SubmitStudy(ctx, consortium.newSpec("sweep", 0.9999, 1, 0), initialModel, client.AllowNoisyRounds()))
	consortium.startTraining(sweep, consortium.patients[:trainedCount])
	consortium.waitForState("sweep", pomonav1.StudyState_STUDY_STATE_COMPLETE)
	enrollment := client.Enrollment{Hospital: "hospital-0", Policy: policyName, Tokens: consortium.tokens[trainedCount:][:importedCount]}
	for range importedCount {
		enrollment.PriorSpendUnits = append(enrollment.PriorSpendUnits, consortium.policy.CapacityUnits)
	}
	testutil.Must(consortium.operator.EnrollTokens(ctx, enrollment))
	testutil.WaitUntil(t, "the sweep's charge is settled", func() bool {
		return testutil.Must(consortium.operator.GetStatus(ctx, &pomonav1.GetStatusRequest{})).Groups[1].ReservationCount == 0
	})

	file := fmt.Sprintf("name = 'heart'\ninitial_weights = 'initial.safetensors'\nround_count = 3\nclient_count = %d\nclip_norm = 1\n"+
		"noise_multiplier = 20\nmax_dropout = 0\nmax_cohort_size = %d\nallow_noisy_rounds = true\n", agentCount, patientCount)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(consortium.Directory, "heart.toml"), []byte(file), 0o600))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(consortium.Directory, "initial.safetensors"), initialModel.EncodeSafetensors(), 0o600))
	testutil.Must(consortium.runCommand("researcher", "study", "create", "heart.toml"))

	consortium.startTraining(client.Approval{Study: "heart", SpecHash: client.ComputeSpecHash(consortium.getStudy("heart"))}, consortium.patients)
	output, err := consortium.runCommand("researcher", "study", "watch", "heart")
	checkOutput(t, output, "20% to 25% of the cohort has too little allowance left, and max_denied_fraction is 0.1",
		"pomona study resume heart --max-denied-fraction 0.25")
	if spentUnits := consortium.getStudy("heart").SpentUnits; err == nil || len(spentUnits) > 0 || strings.Contains(output, "57 of") {
		t.Errorf("watch returned %v, and the study has spent %v, expected a pause without a charge or a count", err, spentUnits)
	}
	checkOutput(t, testutil.Must(consortium.runCommand("admin", "study", "watch", "heart", "--once")), "(57 of 240 patients)")
	testutil.WaitUntil(t, "the attempt's holds are released", func() bool { return consortium.getSpentUnits(patientCount-1) == 0 })

	// The rounds run without the catalog.
	testutil.RequireNoError(t, consortium.LedgerNodes[1].Kill())
	testutil.Must(consortium.runCommand("researcher", "study", "resume", "heart", "--max-denied-fraction", "0.25"))
	checkOutput(t, testutil.Must(consortium.runCommand("researcher", "study", "watch", "heart")), "released version 3")
	checkOutput(t, testutil.Must(consortium.runCommand("researcher", "study", "report", "heart")),
		"Rounds: 3 of 3", "Denied: 20% to 25% of the cohort", "3 rounds each released", `"model_sha256"`,
		"had not merged before the study's first round")

	testutil.RequireNoError(t, consortium.LedgerNodes[1].Start())
	testutil.WaitUntil(t, "the grant has returned", func() bool {
		output, _ := consortium.runCommand("researcher", "project", "show")
		return strings.Contains(output, "returned")
	})
}
