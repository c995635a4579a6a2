package decision

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

func newThirdVersionStudyGroup(t *testing.T) *testGroup {
	group := newStudyGroup(t, 10)
	versioned.WriteVersion(group.store, clusterversion.Third)
	return group
}

func TestRepeatedControlRequestHasNoEffectAfterManyOthers(t *testing.T) {
	group := newThirdVersionStudyGroup(t)
	unpin := &statev1.PinModel{Study: testStudy, RequestId: 1}
	resume := &statev1.SetStudyState{Study: testStudy, State: studyRunning, RequestId: 2}
	group.mustApply(unpin)
	group.mustApply(resume)
	group.mustApply(&statev1.SetStudyState{Study: testStudy, State: studyPaused, RequestId: 3})
	for requestID := range uint64(100) {
		group.mustApply(&statev1.PinModel{Study: testStudy, Pinned: true, RequestId: 10 + requestID})
	}
	group.restart()
	group.mustApply(unpin)
	group.mustApply(resume)
	model := group.query(&pomonav1.GetModelRequest{Study: testStudy}).Model.GetModel()
	if state := group.getTestStudy().State; !model.GetPinned() || state != studyPaused {
		t.Errorf("the model is %v and the state %v, expected pinned and paused", model, state)
	}
}

func TestRepeatedUnpinOfADeletedVersionSucceeds(t *testing.T) {
	group := newThirdVersionStudyGroup(t)
	group.mustApply(&statev1.PinModel{Study: testStudy, Pinned: true, RequestId: 1})
	for range 3 {
		group.mustApply(group.makeRelease(group.commitRound(1)))
	}
	group.mustApply(&statev1.PinModel{Study: testStudy, RequestId: 2})
	group.mustApply(&statev1.PinModel{Study: testStudy, RequestId: 2})
	group.expectRejection(&statev1.PinModel{Study: testStudy, RequestId: 3}, apierror.NotFound, "version 0")
}

func TestRepeatedCreationMustHaveTheSameNoiseSetting(t *testing.T) {
	group := newThirdVersionStudyGroup(t)
	group.expectRejection(&statev1.CreateStudy{Name: testStudy, AllowNoisyRounds: true}, apierror.Conflict, "--allow-noisy-rounds=true")
	group.mustApply(&statev1.SetStudyState{Study: testStudy, State: studyRunning, AllowNoisyRounds: new(true)})
	group.mustApply(&statev1.CreateStudy{Name: testStudy})
}

func TestReleaseKeepsANoiseSettingThatFollowedItsCommit(t *testing.T) {
	group := newThirdVersionStudyGroup(t)
	releaseRound := func(allowsNoisyRounds *bool, rejectionReason string) *pomonav1.Study {
		release := group.makeRelease(group.commitRound(1))
		release.NoiseCheck, release.RejectionReason = &pomonav1.NoiseCheck{PeakPatientCount: 100}, rejectionReason
		group.mustApply(&statev1.SetStudyState{Study: testStudy, State: studyRunning, AllowNoisyRounds: allowsNoisyRounds})
		group.mustApply(release)
		return group.getTestStudy()
	}
	if study := releaseRound(new(false), ""); study.NoiseCheck != nil {
		t.Errorf("noise_check is %v after a reset, expected none", study.NoiseCheck)
	}
	if study := releaseRound(nil, ""); study.NoiseCheck == nil {
		t.Error("noise_check is unset after the next round, expected that round's")
	}
	if study := releaseRound(new(true), "noise"); study.State != studyRunning {
		t.Errorf("state is %v although noisy rounds are allowed, expected running", study.State)
	}
}

func TestAssignmentNumberChangesWhenAStudyReturns(t *testing.T) {
	group := newThirdVersionStudyGroup(t)
	first := group.mustApply(makeRenewal(1, 0)).Studies[0].AssignmentNumber
	if kept := group.mustApply(makeRenewal(1, 0)).Studies[0].AssignmentNumber; kept != first {
		t.Errorf("assignment_number is %d after a renewal, expected %d", kept, first)
	}
	group.mustApply(&statev1.AdvanceClock{NowMs: 1})
	group.mustApply(&statev1.AdvanceClock{NowMs: 1 + LeaseDurationMs})
	if returned := group.mustApply(makeRenewal(1, 0)).Studies[0].AssignmentNumber; returned == first {
		t.Errorf("assignment_number is still %d after the lease expired", first)
	}
}

func TestStalledStudyVisitsEveryAggregator(t *testing.T) {
	group := newThirdVersionStudyGroup(t)
	reportStall := func(incarnation uint64) string {
		renewal := makeRenewal(incarnation, 0)
		renewal.Request.StalledStudies = []string{testStudy, "unknown"}
		group.mustApply(renewal)
		return group.getTestStudy().AggregatorName
	}
	commit := group.reserveAttempt(makeOpenAttempt(1, 1))
	reportStall(1)
	group.expectState(commit.Subject, pomonav1.OutcomeState_OUTCOME_STATE_RESERVED)
	group.mustApply(makeRenewal(2, 0))
	group.mustApply(makeRenewal(3, 0))
	holders := [...]string{reportStall(1), reportStall(1), reportStall(2), reportStall(3)}
	if expected := [...]string{"aggregator-2", "aggregator-2", "aggregator-3", "aggregator-1"}; holders != expected {
		t.Errorf("holders are %v, expected %v", holders, expected)
	}
	group.expectState(commit.Subject, stateAborted)
}

func TestRepeatedSkipEndsOneRound(t *testing.T) {
	group := newThirdVersionStudyGroup(t)
	skip := &statev1.Abort{Subject: group.reserveAttempt(makeOpenAttempt(1, 1)).Subject, SkipsRound: true}
	group.mustApply(skip)
	next := group.reserveAttempt(makeOpenAttempt(1, 2))
	group.mustApply(skip)
	group.mustApply(next)
	group.expectRejection(&statev1.Abort{Subject: next.Subject, SkipsRound: true}, apierror.Stale, "")
	if study := group.getTestStudy(); study.CurrentRound != 2 || study.LatestVersion != 0 || !study.ReleasePending ||
		study.SkippedEvaluationCount != 1 {
		t.Errorf("study is %v, expected round 2 to be charged after one skip", study)
	}
}

func TestValueThatIsStillArrivingDoesNotExpire(t *testing.T) {
	group := newThirdVersionStudyGroup(t)
	blob, chunks := SplitBlob(99, make([]byte, 4*ChunkSize))
	for index, chunk := range chunks {
		group.mustApply(chunk.GetStageChunk())
		group.mustApply(&statev1.AdvanceClock{NowMs: uint64(index+1) * stagingTimeoutMs * 2 / 3})
	}
	if rejection := group.checkStaged(blob); rejection != nil {
		t.Error(rejection)
	}
}

func TestRestoreReplaysASkippedRound(t *testing.T) {
	group := newThirdVersionStudyGroup(t)
	restorer := &Restorer{group: group.Group}
	restorer.replayAttempt(&pomonav1.AuditRecord{Outcome: &pomonav1.Outcome{
		Subject: &pomonav1.Outcome_Attempt{Attempt: &pomonav1.AttemptID{Study: testStudy, Round: 1, Attempt: 3}},
		State:   stateAborted, Reason: evaluation.SkipReason,
	}})
	if study := group.getTestStudy(); study.CurrentRound != 2 || study.LatestAttempt != 0 || study.SkippedEvaluationCount != 1 {
		t.Errorf("study is %v, expected round 2 without an attempt, after one skip", study)
	}
}
