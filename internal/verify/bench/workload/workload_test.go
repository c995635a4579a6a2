package workload_test

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history/historytest"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

func TestExampleFilesLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../../workloads/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d workloads: %v", len(paths), err)
	}
	for _, path := range paths {
		if _, err := workload.Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestParseReadsRowsAndDefaults(t *testing.T) {
	text := strings.NewReplacer(`"hospital_count": 12,`, "",
		`"faults": []`, `"faults": [[5, "hospital:59", "old_disk", 2.5, "after_commit"]]`).Replace(historytest.WorkloadJSON)
	definition, err := workload.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	expected := []any{
		60,
		workload.AllowanceClass{Fraction: 0.75, Allowance: 2, MinPriorSpend: 0, MaxPriorSpend: 0.5},
		workload.DirectTransactions{RatePerSecond: 1, MaxPatientCount: 2, Cost: 0.001},
		workload.Fault{
			At:       5,
			Target:   workload.Target{Kind: workload.TargetHospital, Index: 59},
			Action:   workload.ActionOldDisk,
			Duration: 2.5,
			Trigger:  workload.TriggerAfterCommit,
		},
	}
	if diff := cmp.Diff(
		expected, []any{definition.HospitalCount, definition.AllowanceClasses[1], definition.DirectTransactions, definition.Faults[0]},
	); diff != "" {
		t.Errorf("(-expected +parsed):\n%s", diff)
	}
}

func TestParseNamesInvalidField(t *testing.T) {
	const noFaults = `"faults": []`
	for _, testCase := range []struct{ original, replacement, expectedError string }{
		{`"seed": 1,`, `"seed": 1, "sed": 2,`, `unknown fields ["sed"]`},
		{`"seed": 1,`, ``, `missing fields ["seed"]`},
		{`"seed": 1,`, `"seed": null,`, `seed is null`},
		{`"seed": 1,`, `"seed": 1`, `line 2`},
		{`"cohort_churn"`, `"churn"`, `model_groups: unknown fields ["churn"]`},
		{`"max_direct_p99_ms"`, `"max_direct_ms"`, `pass_criteria: unknown fields ["max_direct_ms"]`},
		{`"patient_count": 4000`, `"patient_count": 1.5`, `patient_count: json: cannot unmarshal number 1.5`},
		{`"hot_patient_count": 200`, `"hot_patient_count": 4001`, `hot_patient_count is 4001, expected 0 to 4000`},
		{`"sparse"`, `"dense"`, `patient_id_layout is "dense"`},
		{`[0.05, 0, 0, 0]`, `[0.5, 0, 0, 0]`, `add up to 1.45`},
		{`[0.05, 0, 0, 0]`, `[0.05, 0, 0]`, `expected an array of 4 values`},
		{`[0.05, 0, 0, 0]`, `[0.05, 0, 0, 1]`, `allowance_classes[0]: max_prior_spend is 1`},
		{`"parameter_count": 4000`, `"parameter_count": 63`, `model_groups[0]: parameter_count is 63`},
		{`[1, 2, 0.001, 0]`, `[1, 2, 0, 0]`, `direct_transactions: cost is 0`},
		{noFaults, `"faults": [[1, "aggregator", "kill", 1, "time"]]`, `target is "aggregator", expected KIND:INDEX`},
		{noFaults, `"faults": [[1, "router:0", "kill", 1, "time"]]`, `faults[0]: target is "router"`},
		{noFaults, `"faults": [[1, "aggregator:1", "kill", 1, "time"]]`, `target aggregator is 1, expected 0 to 0`},
		{noFaults, `"faults": [[1, "trustee:0", "stop", 1, "time"]]`, `action is "stop"`},
		{noFaults, `"faults": [[1, "trustee:0", "kill", 1, "later"]]`, `trigger is "later"`},
		{noFaults, `"faults": [[31, "trustee:0", "kill", 1, "time"]]`, `at_s is 31`},
		{noFaults, `"faults": [], "sites": [0, 40]`, `sites: site_count is 0`},
		{noFaults, `"faults": [], "sites": [3, -1]`, `sites: round_trip_ms is -1`},
		{noFaults, `"faults": [[1, "site:0", "kill", 1, "time"]]`, `the workload has no sites`},
		{noFaults, `"faults": [[1, "site:3", "reboot", 1, "time"]], "sites": [3, 40]`, `target site is 3, expected 0 to 2`},
		{noFaults, `"faults": [[1, "link:0", "flap", 1, "time"]], "sites": [3, 40]`, `expected link:SITE-SITE`},
		{noFaults, `"faults": [[1, "link:1-1", "flap", 1, "time"]], "sites": [3, 40]`, `expected two different sites`},
		{noFaults, `"faults": [[1, "link:0-3", "flap", 1, "time"]], "sites": [3, 40]`, `second index of target link is 3`},
		{noFaults, `"faults": [[1, "link:0-1", "kill", 1, "time"]], "sites": [3, 40]`, `action is "kill"`},
	} {
		_, err := workload.Parse([]byte(strings.Replace(historytest.WorkloadJSON, testCase.original, testCase.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("with %s: error %v, expected %q", testCase.replacement, err, testCase.expectedError)
		}
	}
}

// FuzzParse checks that an accepted workload survives the encoding that a history file uses.
func FuzzParse(f *testing.F) {
	f.Add(historytest.WorkloadJSON)
	f.Add(strings.Replace(historytest.WorkloadJSON, `"faults": []`, `"faults": [[1, "ledger_shard:7", "slow", 1, "time"]]`, 1))
	f.Add(strings.Replace(historytest.WorkloadJSON, `"faults": []`, `"faults": [[1, "link:0-2", "flap", 1, "time"]], "sites": [3, 40]`, 1))
	f.Fuzz(func(t *testing.T, text string) {
		definition, err := workload.Parse([]byte(text))
		if err != nil {
			return
		}
		encoded, err := json.Marshal(definition)
		if err != nil {
			t.Fatal(err)
		}
		decoded, err := workload.Parse(encoded)
		if diff := cmp.Diff(definition, decoded); err != nil || diff != "" {
			t.Errorf("error %v, difference (-first +second):\n%s", err, diff)
		}
	})
}
