package fault

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

func loadWorkload(t *testing.T, name string) *workload.Workload {
	t.Helper()
	definition, err := workload.Load("../../../../workloads/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return definition
}

func TestDrawFaultsStaysWithinPromisesAndCoversEveryKind(t *testing.T) {
	definition := loadWorkload(t, "faults_groups")
	definition.Duration = 1800
	drawn := map[any]bool{}
	for seed := range uint64(20) {
		definition.Faults = DrawFaults(definition, seed)
		if !slices.Equal(definition.Faults, DrawFaults(definition, seed)) ||
			slices.Equal(definition.Faults, DrawFaults(definition, seed+1)) {
			t.Fatalf("seed %d: the faults are not a function of the seed", seed)
		}
		text, _ := json.Marshal(definition)
		if _, err := workload.Parse(text); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for index, fault := range definition.Faults {
			drawn[fault.Target.Kind], drawn[fault.Action], drawn[fault.Trigger] = true, true, true
			if fault.Target.IsWholeGroup() && !slices.Contains(diskPreservingActions, fault.Action) {
				t.Errorf("seed %d: fault %+v loses every disk of a group", seed, fault)
			}
			for _, earlier := range definition.Faults[:index] {
				if fault.At < earlier.At+earlier.Duration+10 && isLedgerTarget(fault.Target) == isLedgerTarget(earlier.Target) {
					t.Errorf("seed %d: fault %+v overlaps %+v", seed, fault, earlier)
				}
			}
		}
	}
	if expectedCount := 8 + 6 + 5; len(drawn) != expectedCount {
		t.Errorf("drew %v, expected %d targets, actions and triggers", drawn, expectedCount)
	}
}

func TestDrawFaultsOmitsWholeGroupsUnderStrictThreshold(t *testing.T) {
	definition := loadWorkload(t, "faults_replicas")
	definition.Duration = 10_000
	for _, fault := range DrawFaults(definition, 1) {
		if fault.Target.IsWholeGroup() {
			t.Errorf("drew %+v, expected no whole group", fault)
		}
	}
}
