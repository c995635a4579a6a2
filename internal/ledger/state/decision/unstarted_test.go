package decision

import (
	"maps"
	"testing"
)

func TestUnstartedStudiesSpreadWithoutARelease(t *testing.T) {
	const groupCount, aggregatorCount, studyCount, renewalCount, expectedMaxLoad = 78, 42, 1500, 30, 38
	model := newLeaseModel(t, groupCount, aggregatorCount, studyCount)
	model.renewLeases()
	initialMaxLoad := model.getMaxLoad()
	model.acceptsUnstartedStudies = true
	for range renewalCount {
		model.renewLeases()
	}
	t.Logf("the highest load went from %d to %d", initialMaxLoad, model.getMaxLoad())
	if initialMaxLoad <= expectedMaxLoad || model.getMaxLoad() > expectedMaxLoad {
		t.Errorf("the highest load went from %d to %d, expected it to fall to at most %d",
			initialMaxLoad, model.getMaxLoad(), expectedMaxLoad)
	}
}

func TestRenewalMovesOnlyUnstartedStudiesOnRequest(t *testing.T) {
	for name, testCase := range map[string]struct {
		acceptsUnstartedStudies bool
		currentRound            uint64
		latestAttempt           uint32
		isMoveExpected          bool
	}{
		"unstarted":                     {true, 1, 0, true},
		"renewal of an earlier release": {false, 1, 0, false},
		"first attempt":                 {true, 1, 1, false},
		"second round":                  {true, 2, 0, false},
	} {
		model := newLeaseModel(t, 16, 30, 120)
		model.renewLeases()
		initialLoads := model.sumTotalLoads()
		for _, group := range model.groups {
			for study := range group.studies.IterateUnordered() {
				study.CurrentRound, study.LatestAttempt = testCase.currentRound, testCase.latestAttempt
			}
		}
		model.acceptsUnstartedStudies = testCase.acceptsUnstartedStudies
		model.renewLeases()
		if hasMoved := !maps.Equal(model.sumTotalLoads(), initialLoads); hasMoved != testCase.isMoveExpected {
			t.Errorf("%s: hasMoved is %t, expected %t", name, hasMoved, testCase.isMoveExpected)
		}
	}
}
