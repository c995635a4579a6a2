package decision

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func makeUpdate(requestID uint64, learningRate float64) *statev1.UpdateStudy {
	return &statev1.UpdateStudy{Study: testStudy, RequestId: requestID, Actor: "researcher/ada", Tuning: &pomonav1.Tuning{LearningRate: learningRate}}
}

func (group *testGroup) listTuningRecords() (details []string) {
	for position := range group.historyLength {
		if outcome := group.decodeRecord(group.readRecord(position)).Outcome; strings.Contains(outcome.Reason, "tuning") {
			details = append(details, outcome.Detail)
		}
	}
	return details
}

func TestUpdateDoesNotReachChargedRound(t *testing.T) {
	group := newStudyGroup(t, 2)
	checkRates := func(expected, expectedCommitted float64) {
		t.Helper()
		if study := group.getTestStudy(); study.Tuning.GetLearningRate() != expected || study.CommittedTuning.GetLearningRate() != expectedCommitted {
			t.Fatalf("the study is %v, expected the learning rate %v, and %v for its charged round", study, expected, expectedCommitted)
		}
	}
	commit := group.reserveAttempt(makeOpenAttempt(1, 1))
	group.mustApply(makeUpdate(1, 0.5))
	group.mustApply(commit)
	group.mustApply(makeUpdate(2, 0.25))
	checkRates(0.25, 0.5)
	// Neither a delayed retry nor an update without a change has an effect.
	group.mustApply(makeUpdate(1, 0.5))
	group.mustApply(makeUpdate(3, 0.25))
	group.mustApply(group.makeRelease(commit.Subject.GetAttempt()))
	checkRates(0.25, 0)

	attempt := group.commitRound(1)
	checkRates(0.25, 0.25)
	group.expectRejection(makeUpdate(4, 1), apierror.StudyNotRunning, "all 2 rounds")
	group.mustApply(group.makeRelease(attempt))
	group.expectRejection(makeUpdate(4, 1), apierror.StudyNotRunning, "complete")

	const others = ", schedule constant, warmup_round_count 0, weight_decay 0, averaged_version_count 0"
	if details, expected := group.listTuningRecords(), []string{
		"sepsis, from round 1, by researcher/ada: learning_rate 0.5" + others,
		"sepsis, from round 2, by researcher/ada: learning_rate 0.25" + others,
	}; !slices.Equal(details, expected) {
		t.Errorf("the audit log has %q, expected %q", details, expected)
	}
}

func TestRepeatedCreationCannotChangeTuning(t *testing.T) {
	group := newTestGroup(t)
	create := &statev1.CreateStudy{
		Name: testStudy, RoundCount: 2, RetainedVersionCount: 1, InitialWeights: group.stage("weights"), Tuning: makeUpdate(0, 1).Tuning,
	}
	group.mustApply(create)
	changed := proto.CloneOf(create)
	changed.Tuning.LearningRate = 2
	group.expectRejection(changed, apierror.Conflict, "study update sepsis")
	group.mustApply(makeUpdate(1, 2))
	group.mustApply(changed)
	group.mustApply(create)
	if tuning, details := group.getTestStudy().Tuning, group.listTuningRecords(); tuning.LearningRate != 2 || len(details) != 2 {
		t.Errorf("the tuning is %v after %q, expected the update's after two records", tuning, details)
	}
}

func TestEarlierAggregatorRunsNoTunedStudy(t *testing.T) {
	group := newStudyGroup(t, 2)
	earlier := makeRenewal(1, 0)
	earlier.HasFifthVersion = false
	group.mustApply(earlier)
	group.expectRejection(makeUpdate(1, 1), apierror.Conflict, `"aggregator-1", which precedes version 5`)

	group.mustApply(&statev1.SetStudyState{Study: testStudy, State: studyPaused})
	group.mustApply(makeUpdate(1, 1))
	group.mustApply(&statev1.SetStudyState{Study: testStudy, State: studyRunning})
	if name := group.getTestStudy().AggregatorName; name != "" {
		t.Errorf("the tuned study is assigned to %q, expected no aggregator", name)
	}
	group.mustApply(makeRenewal(2, 0))
	if name := group.getTestStudy().AggregatorName; name != "aggregator-2" {
		t.Errorf("the tuned study is assigned to %q, expected aggregator-2", name)
	}
}
