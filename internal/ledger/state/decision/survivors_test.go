package decision

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

func newGroupWithSpec(t *testing.T, version uint32, evaluationSpec *pomonav1.EvaluationSpec) *testGroup {
	group := newGroupAtVersion(t, version)
	group.mustApply(makeRenewal(1, 0))
	group.mustApply(&statev1.CreateStudy{
		Name: testStudy, RoundCount: 100, RetainedVersionCount: 1, Load: 1, InitialWeights: group.stage("weights 0"),
		Spec: statestore.Marshal(&pomonav1.StudySpec{Evaluation: evaluationSpec}),
	})
	return group
}

// checkEarlierSurvivors releases a round of survivors, and compares earlier_survivor_hashes with expectedNames.
func checkEarlierSurvivors(t *testing.T, group *testGroup, survivors []string, expectedNames ...string) {
	t.Helper()
	commit := group.reserveAttempt(makeOpenAttempt(1, 100+group.lastBlobID))
	commit.Round.Survivors = group.stage(strings.Join(survivors, "\n"))
	group.mustApply(group.makeRelease(group.mustApply(commit).Outcome.GetAttempt()))
	hashes := group.query(&pomonav1.GetModelRequest{Study: testStudy, IncludeSurvivors: true}).Model.EarlierSurvivorHashes
	if !slices.EqualFunc(hashes, expectedNames, func(hash uint64, name string) bool { return hash == evaluation.HashClientName(name) }) {
		t.Errorf("the %d hashes differ from those of the %d expected names", len(hashes), len(expectedNames))
	}
}

func TestEarlierSurvivorsLastUntilASkippedEvaluation(t *testing.T) {
	group := newGroupWithSpec(t, clusterversion.Third, &pomonav1.EvaluationSpec{})
	checkEarlierSurvivors(t, group, []string{"north/a", "south/b"})
	checkEarlierSurvivors(t, group, []string{"north/a", "south/c"}, "south/b")
	checkEarlierSurvivors(t, group, []string{"south/c"}, "south/b", "north/a")
	checkEarlierSurvivors(t, group, []string{"north/a", "south/c"}, "south/b")

	attempt := group.mustApply(makeOpenAttempt(1, 1)).OpenedAttempt.Attempt
	group.mustApply(&statev1.Abort{Subject: MakeAttemptSubject(attempt), Reason: evaluation.SkipReason, SkipsRound: true})
	checkEarlierSurvivors(t, group, []string{"north/a"})

	var names []string
	for index := range maxEarlierSurvivorCount + 1 {
		names = append(names, fmt.Sprint("h/", index))
	}
	checkEarlierSurvivors(t, group, names, "north/a")
	checkEarlierSurvivors(t, group, []string{"south/c"}, names[1:]...)
}

func TestEarlierSurvivorsNeedEvaluationAndThirdVersion(t *testing.T) {
	for _, group := range []*testGroup{newGroupWithSpec(t, 2, &pomonav1.EvaluationSpec{}), newGroupWithSpec(t, clusterversion.Third, nil)} {
		checkEarlierSurvivors(t, group, []string{"north/a"})
		checkEarlierSurvivors(t, group, []string{"south/b"})
	}
}
