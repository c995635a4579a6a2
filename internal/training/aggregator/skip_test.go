package aggregator

import (
	"slices"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// makeMembers returns a member for each letter of hospitals. The first namingCount name a patient who is not eligible,
// as on an unavailable shard.
func makeMembers(hospitals string, namingCount int) (members []*member) {
	for index, hospital := range hospitals {
		list := &patientList{}
		if index < namingCount {
			list.indexes = []patient.Index{patient.Index(index)}
		}
		members = append(members, &member{key: &identity.ClientKey{Principal: identity.Principal{Hospital: string(hospital)}}, patients: list})
	}
	return members
}

func TestAbsentClientsAndIneligiblePatientsCountAsHospitals(t *testing.T) {
	for _, testCase := range []struct {
		hospitals   string
		namingCount int
		expected    bool
	}{{"abcd", 3, true}, {"abcd", 2, false}, {"aabc", 3, false}, {"abc", 2, true}, {"abc", 1, false}} {
		if actual := canMeetHospitalCount(makeMembers(testCase.hospitals, testCase.namingCount), 4); actual != testCase.expected {
			t.Errorf("%+v: result is %t with client_count 4", testCase, actual)
		}
	}
}

// findSkipMinute fails an attempt of round in each minute, and returns the first minute that skips it, or -1.
func findSkipMinute(interval, round uint64, lacksHospitalsByMinute ...bool) int {
	runner := &studyRunner{aggregator: &aggregator{evaluationSkipDelay: 3 * time.Minute}}
	spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{RoundCount: 4, Evaluation: &pomonav1.EvaluationSpec{Interval: interval}}}
	for minute, lacksHospitals := range lacksHospitalsByMinute {
		failed := &attempt{id: &pomonav1.AttemptID{Round: round}, definition: &studyDefinition{spec: spec}, lacksHospitals: lacksHospitals}
		if runner.shouldSkipRound(failed, time.Unix(60*int64(minute), 0)) {
			return minute
		}
	}
	return -1
}

func TestSkipRequiresConsecutiveRefusalsAndALaterTrainingRound(t *testing.T) {
	refusals := slices.Repeat([]bool{true}, 8)
	for name, minutes := range map[string]struct{ actual, expected int }{
		"evaluation round":     {findSkipMinute(2, 2, refusals...), 3},
		"interrupted refusals": {findSkipMinute(2, 2, true, true, false, true, true, true, true), 6},
		"training round":       {findSkipMinute(2, 3, refusals...), -1},
		"last round":           {findSkipMinute(2, 4, refusals...), -1},
		"no training rounds":   {findSkipMinute(1, 2, refusals...), -1},
	} {
		if minutes.actual != minutes.expected {
			t.Errorf("%s: the skip is in minute %d, expected %d", name, minutes.actual, minutes.expected)
		}
	}
}

// isDeniedEvaluationSkipped fails attempts of an evaluation round in which the ledger denies one of three hospitals'
// patients for lack of allowance. The aggregator gets the same answer for a hold and for a pending merge.
func isDeniedEvaluationSkipped(t *testing.T) bool {
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", func(started *aggregator) { started.evaluationSkipDelay = 0 })
	study := cluster.createStudy(t, "denied", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.RoundCount, spec.Evaluation = 3, &pomonav1.EvaluationSpec{Interval: 2}
	})
	study.clients[2].patients = study.clients[2].patients[:1]
	exhausted := study.enrollPatient(study.clients[2], "exhausted", cluster.policy.GetCapacityUnits())
	announced, survivors := study.runAttempt(nil)
	study.waitForRelease(survivors)
	study.clients[2].patients = []patient.Index{exhausted}
	for range maxEvaluationRefusalCount {
		announced = study.waitForAttempt(announced.GetAttempt())
		_, err := study.tryJoins(announced, study.clients)
		checkError(t, err, apierror.Stale, reasonTooFewHospitals)
	}
	return study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED).GetReason() == evaluation.SkipReason
}

// This test shows an open bug, and is expected to fail: a reservation does not say which denials are permanent.
func TestPermanentlyDeniedEvaluationIsSkipped(t *testing.T) {
	t.Parallel()
	if isDeniedEvaluationSkipped(t) {
		t.Fatal("the round was skipped: if a hold or a pending merge cannot cause that, make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: the evaluation round blocks the training round after it")
}

// This test shows an open bug, and is expected to fail: the aggregator does not know which clients a study has.
func TestUnusedClientCountDoesNotPreventASkip(t *testing.T) {
	if !canMeetHospitalCount(makeMembers("abcd", 0), 7) {
		t.Fatal("the round can be skipped: if the bug is fixed, make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: three clients that never join keep an evaluation round without patients from being skipped")
}

// This test shows an open bug, and is expected to fail: an agent of cluster version 2 joins without patients while its
// lookup of their policies fails.
func TestLongOutageWithOldAgentsSkipsNoEvaluation(t *testing.T) {
	lacksHospitals := !canMeetHospitalCount(makeMembers("abcd", 0), 4)
	if findSkipMinute(2, 2, slices.Repeat([]bool{lacksHospitals}, 8)...) < 0 {
		t.Fatal("the round was not skipped: if the bug is fixed, make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: the round was skipped during the outage")
}
