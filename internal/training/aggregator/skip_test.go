package aggregator

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// makeMembers returns a member for each letter of hospitals. The first assignedCount have a patient.
func makeMembers(hospitals string, assignedCount int) (members []*member) {
	for index, hospital := range hospitals {
		list := &patientList{mask: roundwire.NewPositionMask(1)}
		if index < assignedCount {
			list.mask.AddPosition(0)
		}
		principal := identity.Principal{Hospital: string(hospital), Name: "agent"}
		members = append(members, &member{key: &identity.ClientKey{Principal: principal}, patients: list})
	}
	return members
}

// refusedEvaluation describes an attempt of an evaluation round, in a study with client_count 7 and two shards.
type refusedEvaluation struct {
	pomonav1connect.LedgerServiceClient
	// hospitals and survivorHospitals have a letter for each member, and for each survivor of the latest version.
	hospitals, survivorHospitals string
	joinTimeout, period          time.Duration
	assignedCount                int
	peakCount, attemptNumber     uint32
	isShardDown, isShardLeftOut  bool
	isModelUnreadable            bool
	// isLastListUnconfirmed sets hasUnconfirmedEmptyList for the last member.
	isLastListUnconfirmed bool
}

func (refused refusedEvaluation) GetModel(context.Context, *pomonav1.GetModelRequest) (*pomonav1.GetModelResponse, error) {
	if refused.isModelUnreadable {
		return nil, apierror.New(apierror.Unavailable, "the decision group has no leader")
	}
	response := &pomonav1.GetModelResponse{}
	for _, survivor := range makeMembers(refused.survivorHospitals, 0) {
		response.Survivors = append(response.Survivors, survivor.formatSurvivorName())
	}
	return response, nil
}

func (refused refusedEvaluation) GetEnrollment(
	_ context.Context, request *pomonav1.GetEnrollmentRequest,
) (*pomonav1.GetEnrollmentResponse, error) {
	if refused.isShardDown && request.GetShard() == 1 {
		return nil, apierror.New(apierror.Unavailable, "the shard has no leader")
	}
	return &pomonav1.GetEnrollmentResponse{}, nil
}

func (refused refusedEvaluation) countsTowardSkip(t *testing.T) bool {
	runner := &studyRunner{
		aggregator: &aggregator{ledger: refused, shardCount: 2}, record: &pomonav1.Study{PeakRosterClientCount: refused.peakCount},
	}
	spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{ClientCount: 7, Evaluation: &pomonav1.EvaluationSpec{Interval: 2}}}
	failed := &attempt{id: &pomonav1.AttemptID{Round: 2, Attempt: refused.attemptNumber}, definition: &studyDefinition{
		spec: spec, schedule: schedule{joinTimeout: refused.joinTimeout, period: refused.period},
	}}
	members := makeMembers(refused.hospitals, refused.assignedCount)
	members[len(members)-1].hasUnconfirmedEmptyList = refused.isLastListUnconfirmed
	runner.recordMissingHospitals(t.Context(), failed, members, refused.isShardLeftOut)
	return failed.lacksHospitals
}

func TestAbsentClientsAndIneligiblePatientsCountAsHospitals(t *testing.T) {
	for refused, expected := range map[refusedEvaluation]bool{
		{hospitals: "abcd", assignedCount: 2, peakCount: 4}:                       true,
		{hospitals: "abcd", assignedCount: 2, peakCount: 4, isShardLeftOut: true}: false,
		{hospitals: "abcd", assignedCount: 2, peakCount: 4, isShardDown: true}:    false,
		{hospitals: "abcd", assignedCount: 2}:                                     false,
		{hospitals: "aabc", assignedCount: 3, peakCount: 4}:                       true,
		{hospitals: "abc", assignedCount: 1, peakCount: 4}:                        true,
		{hospitals: "abc", assignedCount: 2, peakCount: 4}:                        false,
		{hospitals: "abc", assignedCount: 2, peakCount: 4, attemptNumber: 2880}:   false,
		{hospitals: "abc", assignedCount: 2, peakCount: 4, attemptNumber: 2881}:   true,
	} {
		if actual := refused.countsTowardSkip(t); actual != expected {
			t.Errorf("%+v: result is %t, expected %t", refused, actual, expected)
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

func TestSkipRequiresConsecutiveRefusalsAndATrainingRound(t *testing.T) {
	refusals := slices.Repeat([]bool{true}, 8)
	for name, minutes := range map[string]struct{ actual, expected int }{
		"evaluation round":     {findSkipMinute(2, 2, refusals...), 3},
		"interrupted refusals": {findSkipMinute(2, 2, true, true, false, true, true, true, true), 6},
		"training round":       {findSkipMinute(2, 3, refusals...), -1},
		"last round":           {findSkipMinute(2, 4, refusals...), 3},
		"no training rounds":   {findSkipMinute(1, 2, refusals...), -1},
	} {
		if minutes.actual != minutes.expected {
			t.Errorf("%s: the skip is in minute %d, expected %d", name, minutes.actual, minutes.expected)
		}
	}
}

// The evaluation is the last round, the study has an unused client, and the ledger denies one of three hospitals' patients.
func TestPermanentlyDeniedEvaluationIsSkipped(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", func(started *aggregator) { started.evaluationSkipDelay = 0 })
	study := cluster.createStudy(t, "denied", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.RoundCount, spec.Evaluation = 2, &pomonav1.EvaluationSpec{}
		spec.ClientCount, spec.JoinTimeout = 4, durationpb.New(3*time.Second)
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
	outcome := study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
	record := requireValue(cluster.admin.GetStudy(t.Context(), &pomonav1.GetStudyRequest{Study: "denied"}))(t).GetStudy()
	if outcome.GetReason() != evaluation.SkipReason || record.GetState() != pomonav1.StudyState_STUDY_STATE_COMPLETE ||
		record.GetSkippedEvaluationCount() != 1 {
		t.Errorf("outcome is %v and study is %v, expected a skip that completes the study", outcome, record)
	}
}

func TestUnusedClientCountDoesNotPreventASkip(t *testing.T) {
	if !(refusedEvaluation{hospitals: "abcd", peakCount: 4}).countsTowardSkip(t) {
		t.Error("three clients that have never joined keep an evaluation round without patients from being skipped")
	}
}

// An agent of cluster version 2 joins without patients while its lookup of their policies fails.
func TestLongOutageWithOldAgentsSkipsNoEvaluation(t *testing.T) {
	lacksHospitals := refusedEvaluation{hospitals: "abcd", peakCount: 4, isShardDown: true}.countsTowardSkip(t)
	if minute := findSkipMinute(2, 2, slices.Repeat([]bool{lacksHospitals}, 8)...); minute >= 0 {
		t.Errorf("the round was skipped in minute %d of the outage", minute)
	}
}

// An agent of cluster version 2 that cannot reach the ledger joins without patients, while every shard answers the aggregator.
func TestOldAgentWithoutLedgerSkipsNoEvaluation(t *testing.T) {
	refused := refusedEvaluation{hospitals: "abc", assignedCount: 2, peakCount: 3, isLastListUnconfirmed: true}
	if minute := findSkipMinute(2, 2, slices.Repeat([]bool{refused.countsTowardSkip(t)}, 8)...); minute >= 0 {
		t.Errorf("the round was skipped in minute %d of the agent's outage", minute)
	}
	if refused.attemptNumber = 2881; !refused.countsTowardSkip(t) {
		t.Error("an unconfirmed empty list prevents the skip after absentClientTimeout")
	}
}

func TestNewClientDoesNotReplaceAnAbsentOne(t *testing.T) {
	for refused, expected := range map[refusedEvaluation]bool{
		{hospitals: "abd", survivorHospitals: "abd"}:                          true,
		{hospitals: "abd", survivorHospitals: "abc"}:                          false,
		{hospitals: "abd", survivorHospitals: "abc", attemptNumber: 2881}:     true,
		{hospitals: "abd", survivorHospitals: "abd", isModelUnreadable: true}: false,
	} {
		if refused.assignedCount, refused.peakCount = 2, 3; refused.countsTowardSkip(t) != expected {
			t.Errorf("%+v: result is %t, expected %t", refused, !expected, expected)
		}
	}
}

// The simulated attempts follow planAttempt and waitBeforeRetry, and each fails at its join deadline.
func TestWaitForAbsentClientsLastsAboutADay(t *testing.T) {
	for _, timing := range []schedule{
		{joinTimeout: 3 * time.Second, uploadTimeout: 18 * time.Second},
		{joinTimeout: 10 * time.Minute, uploadTimeout: time.Hour},
		{period: 10 * time.Second, joinTimeout: time.Second, uploadTimeout: 6 * time.Second},
		{period: time.Minute, joinTimeout: 6 * time.Second, uploadTimeout: 36 * time.Second},
		{period: time.Hour, joinTimeout: 6 * time.Minute, uploadTimeout: 36 * time.Minute},
		{period: 7 * 24 * time.Hour, joinTimeout: 10 * time.Minute, uploadTimeout: time.Hour},
	} {
		timing.startTime = time.Unix(0, 0)
		refused := refusedEvaluation{hospitals: "abc", assignedCount: 2, peakCount: 4, joinTimeout: timing.joinTimeout, period: timing.period}
		now := timing.startTime
		for !refused.countsTowardSkip(t) {
			planned, delay := timing.planAttempt(now, 0)
			if now = now.Add(delay); delay > 0 {
				continue
			}
			refused.attemptNumber++
			if now = planned.joinDeadline.Add(maxRetryDelay); timing.period > 0 {
				now = findEarlier(now, planned.nextSlotStart)
			}
		}
		if duration := now.Sub(timing.startTime); duration < absentClientTimeout*9/10 || duration > 2*absentClientTimeout {
			t.Errorf("period %s, joinTimeout %s: the wait lasts %s, expected about %s", timing.period, timing.joinTimeout, duration, absentClientTimeout)
		}
	}
}

// shardOutageLedger fails the reads of one shard's enrollment while isDown is set.
type shardOutageLedger struct {
	pomonav1connect.LedgerServiceClient
	isDown atomic.Bool
}

func (ledger *shardOutageLedger) GetEnrollment(
	ctx context.Context, request *pomonav1.GetEnrollmentRequest,
) (*pomonav1.GetEnrollmentResponse, error) {
	if ledger.isDown.Load() && request.GetShard() == 1 {
		return nil, apierror.New(apierror.Unavailable, "the shard has no leader")
	}
	return ledger.LedgerServiceClient.GetEnrollment(ctx, request)
}

// No client names a patient in the evaluation round, so no reservation shows that a shard is down.
func TestSkipRequiresEveryShardAndConfirmedEmptyLists(t *testing.T) {
	t.Parallel()
	cluster, ledger := startCluster(t), &shardOutageLedger{}
	cluster.startAggregator(t, "only", func(started *aggregator) {
		ledger.LedgerServiceClient, started.ledger, started.evaluationSkipDelay = started.ledger, ledger, 0
	})
	for _, name := range []string{"control", "shard-down", "unconfirmed"} {
		ledger.isDown.Store(false)
		study := cluster.createStudy(t, name, threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
			spec.RoundCount, spec.Evaluation = 2, &pomonav1.EvaluationSpec{}
		})
		announced, survivors := study.runAttempt(nil)
		study.waitForRelease(survivors)
		ledger.isDown.Store(name == "shard-down")
		for _, client := range study.clients {
			client.patients, client.hasNoEvaluationPatient = nil, name != "unconfirmed"
		}
		for range maxEvaluationRefusalCount {
			announced = study.waitForAttempt(announced.GetAttempt())
			_, err := study.tryJoins(announced, study.clients)
			checkError(t, err, apierror.Stale, reasonNoneNamed)
		}
		outcome := study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
		if (outcome.GetReason() == evaluation.SkipReason) != (name == "control") {
			t.Errorf("%s: reason is %q, expected a skip only in the control", name, outcome.GetReason())
		}
	}
}

// The fourth client replaces the third in round 2, and has no patient for the evaluation in round 3.
func TestEvaluationWaitsForAClientThatWasReplacedEarlier(t *testing.T) {
	t.Parallel()
	checkWaitForReplacedClient(t, false)
}

func TestNewAggregatorWaitsForAClientThatWasReplacedEarlier(t *testing.T) {
	t.Parallel()
	checkWaitForReplacedClient(t, true)
}

func checkWaitForReplacedClient(t *testing.T, replacesAggregator bool) {
	cluster := startCluster(t)
	removeSkipDelay := func(started *aggregator) { started.evaluationSkipDelay = 0 }
	stopAggregator := cluster.startAggregator(t, "first", removeSkipDelay)
	study := cluster.createStudy(t, "replaced", []int{0, 1, 2, 3}, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.RoundCount, spec.ClientCount, spec.Evaluation = 3, 3, &pomonav1.EvaluationSpec{Interval: 3}
	})
	clients := study.clients
	study.clients = clients[:3]
	announced, _ := study.runAttempt(nil)
	study.clients = []*testClient{clients[0], clients[1], clients[3]}
	announced, survivors := study.runAttempt(announced.GetAttempt())
	if replacesAggregator {
		study.waitForRelease(survivors)
		stopAggregator()
		cluster.startAggregator(t, "second", removeSkipDelay)
	}
	removePatients(clients[3:])
	for range maxEvaluationRefusalCount {
		announced = study.waitForAttempt(announced.GetAttempt())
		_, err := study.tryJoins(announced, study.clients)
		checkError(t, err, apierror.Stale, reasonTooFewHospitals)
	}
	if outcome := study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED); outcome.GetReason() == evaluation.SkipReason {
		t.Error("the round was skipped, expected it to wait for the third client")
	}
}
