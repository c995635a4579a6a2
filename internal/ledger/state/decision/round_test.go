package decision

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

const testStudy = "sepsis"

// newStudyGroup has one study that retains two versions, leased to incarnation 1.
func newStudyGroup(t reporter, roundCount uint64) *testGroup {
	group := newTestGroup(t)
	group.mustApply(makeRenewal(1, 0))
	group.addStudy(testStudy, roundCount)
	return group
}

func (group *testGroup) addStudy(name string, roundCount uint64) {
	group.mustApply(
		&statev1.CreateStudy{
			Name:                 name,
			RoundCount:           roundCount,
			RetainedVersionCount: 2,
			Load:                 1,
			InitialWeights:       group.stage("weights 0"),
		},
	)
}

func makeRenewal(incarnation uint64, mode pomonav1.LeaseMode) *statev1.RenewLease {
	return &statev1.RenewLease{
		HasFifthVersion: true,
		AggregatorName:  fmt.Sprint("aggregator-", incarnation),
		Request:         &statev1.LeaseRenewal{Incarnation: incarnation, Mode: mode},
	}
}

func makeOpenAttempt(incarnation, requestID uint64) *statev1.OpenAttempt {
	return &statev1.OpenAttempt{
		Request:   &statev1.AttemptOpening{Study: testStudy, Incarnation: incarnation, RequestId: requestID},
		CostUnits: []uint64{10, 20}, Shards: []uint32{0, 1}, TimeoutMs: 60_000,
	}
}

// reserveAttempt returns the commit of a newly opened and reserved attempt.
func (group *testGroup) reserveAttempt(open *statev1.OpenAttempt) *statev1.Commit {
	named := MakeAttemptSubject(group.mustApply(open).OpenedAttempt.Attempt)
	group.mustApply(makeAdmit(named))
	return &statev1.Commit{Subject: named, Round: &statev1.RoundCommit{
		MaskedSum:       group.stage("sum"),
		UnmaskingRecord: group.stage("record"),
		Survivors:       group.stage("north/a\nsouth/b"),
		Packages: []*statev1.StagedPackage{
			{Trustee: "first", Package: group.stage("shares 1")},
			{Trustee: "second", Package: group.stage("shares 2")},
		},
	}}
}

func (group *testGroup) commitRound(incarnation uint64) *pomonav1.AttemptID {
	return group.mustApply(group.reserveAttempt(makeOpenAttempt(incarnation, 100+group.lastBlobID))).Outcome.GetAttempt()
}

func (group *testGroup) makeRelease(attempt *pomonav1.AttemptID) *statev1.ReleaseModel {
	return &statev1.ReleaseModel{
		Attempt:        attempt,
		Weights:        group.stage(fmt.Sprint("weights ", attempt.Round)),
		OptimizerState: group.stage("state"),
	}
}

func (group *testGroup) getTestStudy() *pomonav1.Study {
	return group.query(&pomonav1.GetStudyRequest{Study: testStudy}).Studies[0]
}

func (group *testGroup) queryCommittedRound(round uint64, trustee string) *statev1.DecisionResult {
	return group.query(
		&statev1.GetCommittedRound{Request: &pomonav1.GetCommittedRoundRequest{Study: testStudy, Round: round}, Trustee: trustee})
}

func TestGateOpensOnlyBetweenCommitAndRelease(t *testing.T) {
	group := newStudyGroup(t, 5)
	commit := group.reserveAttempt(makeOpenAttempt(1, 1))
	release := group.makeRelease(commit.Subject.GetAttempt())
	if result := group.queryCommittedRound(1, "first"); result.Error.GetReason() != apierror.Stale {
		t.Errorf("before the commit, a trustee reads %v", result)
	}
	group.expectRejection(release, apierror.Stale, "is not committed")

	group.mustApply(commit)
	expected := &pomonav1.SealedSum{
		UnmaskingRecord: []byte("record"),
		Packages:        []*pomonav1.TrusteePackage{{Trustee: "second", Package: []byte("shares 2")}},
	}
	if sealedSum := group.queryCommittedRound(1, "second").CommittedRound.GetSealedSum(); !proto.Equal(sealedSum, expected) {
		t.Errorf("the trustee reads %v, expected only the record and its own package", sealedSum)
	}
	group.expectRejection(makeOpenAttempt(1, 2), apierror.Stale, "must be released first")
	if study := group.getTestStudy(); study.LatestVersion != 0 || !study.ReleasePending {
		t.Errorf("before the release, the study is %v", study)
	}

	group.mustApply(release)
	group.mustApply(&statev1.ReleaseModel{Attempt: release.Attempt, Weights: group.stage("a second model")})
	model := group.query(&pomonav1.GetModelRequest{Study: testStudy, IncludeSurvivors: true}).Model
	if string(model.Weights) != "weights 1" || !slices.Equal(model.Survivors, []string{"north/a", "south/b"}) {
		t.Errorf("the latest model is %v, expected the first release", model)
	}
	if result := group.queryCommittedRound(1, ""); result.Error.GetReason() != apierror.Stale {
		t.Errorf("after the release, an aggregator reads %v", result)
	}
}

func TestOnlyTheLatestAttemptCommits(t *testing.T) {
	group := newStudyGroup(t, 5)
	first := group.reserveAttempt(makeOpenAttempt(1, 7))
	if retried := group.mustApply(makeOpenAttempt(1, 7)).OpenedAttempt.Attempt; retried.Attempt != 1 {
		t.Errorf("a retry opened attempt %d, expected 1", retried.Attempt)
	}
	second := group.reserveAttempt(makeOpenAttempt(1, 8))
	group.expectRejection(first, apierror.Stale, "a newer attempt was opened")
	group.expectRejection(makeOpenAttempt(1, 7), apierror.Stale, "request_id 0x7")

	var states []pomonav1.OutcomeState
	for _, outcome := range group.query(&pomonav1.ListAttemptsRequest{Study: testStudy}).Attempts.Attempts {
		states = append(states, outcome.State)
	}
	if expected := []pomonav1.OutcomeState{stateAborted, stateReserved}; !slices.Equal(states, expected) {
		t.Errorf("the attempts are %v, expected %v", states, expected)
	}
	group.mustApply(second)
	group.mustApply(second)
	if spentUnits := group.getTestStudy().SpentUnits; !slices.Equal(spentUnits, []uint64{10, 20}) {
		t.Errorf("spent units are %v, expected one round's", spentUnits)
	}
}

func TestDelayedRetryDoesNotUndoLaterCall(t *testing.T) {
	group := newStudyGroup(t, 5)
	pause, pin := &statev1.SetStudyState{
		Study:     testStudy,
		State:     studyPaused,
		RequestId: 1,
	}, &statev1.PinModel{
		Study:     testStudy,
		Pinned:    true,
		RequestId: 2,
	}
	resume, unpin := &statev1.SetStudyState{
		Study:     testStudy,
		State:     studyRunning,
		RequestId: 3,
	}, &statev1.PinModel{
		Study:     testStudy,
		RequestId: 4,
	}
	for _, command := range []proto.Message{pause, pin, resume, unpin, pause, pin} {
		group.mustApply(command)
	}
	if state, model := group.getTestStudy().State, group.query(&pomonav1.GetModelRequest{Study: testStudy}).
		Model.Model; state != studyRunning ||
		model.Pinned {
		t.Errorf("the study is %v and its model is %v, expected running and not pinned", state, model)
	}
}

func TestSlotIsChargedOnce(t *testing.T) {
	group := newStudyGroup(t, 5)
	open := makeOpenAttempt(1, 1)
	open.Request.Slot = 4
	group.mustApply(group.makeRelease(group.mustApply(group.reserveAttempt(open)).Outcome.GetAttempt()))
	group.expectRejection(open, apierror.Stale, "slot 4")
}

func TestLeaseExpiryAbortsAttemptAndFencesItsAggregator(t *testing.T) {
	group := newStudyGroup(t, 5)
	commit := group.reserveAttempt(makeOpenAttempt(1, 1))
	group.mustApply(&statev1.AdvanceClock{NowMs: LeaseDurationMs - 1})
	group.mustApply(makeRenewal(2, 0))
	group.expectRejection(makeOpenAttempt(2, 2), apierror.NotLeaseHolder, "incarnation 0x2")
	group.mustApply(&statev1.AdvanceClock{NowMs: LeaseDurationMs})
	if studies := group.mustApply(makeRenewal(1, 0)).Studies; len(studies) != 0 {
		t.Errorf("the expired aggregator still holds %v", studies)
	}
	group.expectRejection(commit, apierror.Stale, "lease expired")
	group.expectRejection(makeOpenAttempt(1, 3), apierror.NotLeaseHolder, "incarnation 0x1")
	if attempt := group.commitRound(2); attempt.Round != 1 || attempt.Attempt != 2 {
		t.Errorf("the successor committed %v, expected attempt 2 of round 1", attempt)
	}
}

func TestCommittedRoundOutlivesItsAggregatorAndItsStudy(t *testing.T) {
	group := newStudyGroup(t, 5)
	attempt := group.commitRound(1)
	group.mustApply(&statev1.SetStudyState{Study: testStudy, State: studyStopped})
	group.mustApply(&statev1.AdvanceClock{NowMs: 1 << 30})
	if studies := group.mustApply(makeRenewal(2, 0)).Studies; len(studies) != 1 || !studies[0].ReleasePending {
		t.Fatalf("the successor holds %v, expected the pending release", studies)
	}
	if sum := group.queryCommittedRound(1, "").CommittedRound.GetSealedSum().GetMaskedSum(); string(sum) != "sum" {
		t.Errorf("the masked sum is %q", sum)
	}
	group.mustApply(group.makeRelease(attempt))
	if study := group.getTestStudy(); study.State != studyStopped || study.LatestVersion != 1 || study.AggregatorName != "" {
		t.Errorf("the study is %v, expected stopped at version 1 with no aggregator", study)
	}
	group.expectRejection(&statev1.SetStudyState{Study: testStudy, State: studyRunning}, apierror.StudyNotRunning, "is stopped")
}

func TestFailedRoundStaysChargedAndPausesTheStudy(t *testing.T) {
	group := newStudyGroup(t, 5)
	attempt := group.commitRound(1)
	group.mustApply(&statev1.FailRound{Attempt: attempt, Reason: "bad shares"})
	group.expectState(MakeAttemptSubject(attempt), stateFailed)
	if study := group.getTestStudy(); study.State != studyPaused || study.LatestVersion != 0 || study.SpentUnits[0] != 10 ||
		group.countStoredChunks() != 1 {
		t.Errorf("the study is %v with %d chunks, expected it paused and charged with only its initial weights",
			study, group.countStoredChunks())
	}
	group.expectRejection(group.makeRelease(attempt), apierror.Stale, "failed, because bad shares")
	group.mustApply(&statev1.SetStudyState{Study: testStudy, State: studyRunning})
	if next := group.commitRound(1); next.Round != 2 {
		t.Errorf("the resumed study charged round %d, expected 2", next.Round)
	}
}

func TestSpendLimitDeniesPolicyAndThenPausesTheStudy(t *testing.T) {
	group := newStudyGroup(t, 9)
	open := makeOpenAttempt(1, 0)
	open.SpendLimitUnits = []uint64{20, 39}
	for _, expectedUnits := range [][]uint64{{10, 20}, {10, 0}} {
		outcome := group.mustApply(group.reserveAttempt(open)).Outcome
		if !slices.Equal(outcome.CostUnits, expectedUnits) {
			t.Errorf("round %d costs %v, expected %v", outcome.GetAttempt().Round, outcome.CostUnits, expectedUnits)
		}
		group.mustApply(group.makeRelease(outcome.GetAttempt()))
	}
	if rejection := group.apply(open).Error; !strings.Contains(rejection.GetMessage(), "max_allowance_share") ||
		group.getTestStudy().State != studyPaused {
		t.Errorf("error is %v and the study is %v, expected a pause for max_allowance_share", rejection, group.getTestStudy().State)
	}
}

func TestRetentionKeepsLatestAndPinnedVersions(t *testing.T) {
	group := newStudyGroup(t, 5)
	for round := uint64(1); round <= 5; round++ {
		group.mustApply(group.makeRelease(group.commitRound(1)))
		if round == 2 {
			group.mustApply(&statev1.PinModel{Study: testStudy, Version: 1, Pinned: true})
		}
	}
	for version, expectedWeights := range []string{"", "weights 1", "", "", "weights 4", "weights 5"} {
		if result := group.query(
			&pomonav1.GetModelRequest{Study: testStudy, Version: proto.Uint64(uint64(version))},
		); string(
			result.Model.GetWeights(),
		) != expectedWeights {
			t.Errorf("version %d reads %v, expected %q", version, result, expectedWeights)
		}
	}
	group.mustApply(&statev1.PinModel{Study: testStudy, Version: 1})
	// Two versions with weights and survivors each, and one optimizer state.
	if chunkCount := group.countStoredChunks(); chunkCount != 5 {
		t.Errorf("the store has %d chunks, expected 5", chunkCount)
	}
	group.expectRejection(makeOpenAttempt(1, 1), apierror.StudyNotRunning, "is complete")
}

func TestBlobNeedsEveryChunkAndExpiresUnlessClaimed(t *testing.T) {
	group := newTestGroup(t)
	value := []byte(strings.Repeat("0123456", ChunkSize/3))
	blob, commands := SplitBlob(99, value)
	create := &statev1.CreateStudy{Name: testStudy, RoundCount: 1, RetainedVersionCount: 1, InitialWeights: blob}
	for _, command := range slices.Backward(commands) {
		group.expectRejection(create, apierror.Unavailable, "is not staged")
		group.mustApply(command.GetStageChunk())
	}
	group.mustApply(create)
	group.stage("unclaimed")
	group.mustApply(commands[1].GetStageChunk())
	group.mustApply(&statev1.AdvanceClock{NowMs: stagingTimeoutMs})
	var weights []byte
	named := group.query(&pomonav1.GetModelRequest{Study: testStudy}).Weights
	for chunkIndex := range countChunks(named) {
		weights = append(weights, group.query(&statev1.ReadChunk{Blob: named, ChunkIndex: chunkIndex}).Chunk...)
	}
	if !slices.Equal(weights, value) || group.countStoredChunks() != 3 {
		t.Errorf("read %d of %d bytes with %d chunks stored, expected the whole value in 3",
			len(weights), len(value), group.countStoredChunks())
	}
}

func TestStudiesSpreadOverAggregators(t *testing.T) {
	group := newStudyGroup(t, 5)
	expectCounts := func(expected map[string]int) {
		t.Helper()
		counts := map[string]int{}
		for _, study := range group.query(&pomonav1.ListStudiesRequest{}).Studies {
			counts[study.AggregatorName]++
		}
		if !maps.Equal(counts, expected) {
			t.Errorf("study counts are %v, expected %v", counts, expected)
		}
	}
	group.addStudy("second", 5)
	group.mustApply(makeRenewal(2, 0))
	expectCounts(map[string]int{"aggregator-1": 2})
	group.mustApply(group.makeRelease(group.commitRound(1)))
	expectCounts(map[string]int{"aggregator-1": 1, "aggregator-2": 1})
	group.addStudy("third", 5)
	group.addStudy("fourth", 5)
	expectCounts(map[string]int{"aggregator-1": 2, "aggregator-2": 2})

	// A draining aggregator keeps only the study with an undecided attempt.
	commit := group.reserveAttempt(makeOpenAttempt(2, 1))
	group.mustApply(makeRenewal(2, pomonav1.LeaseMode_LEASE_MODE_DRAINING))
	expectCounts(map[string]int{"aggregator-1": 3, "aggregator-2": 1})
	group.mustApply(makeRenewal(2, pomonav1.LeaseMode_LEASE_MODE_ENDED))
	expectCounts(map[string]int{"aggregator-1": 4})
	group.expectState(commit.Subject, stateAborted)
}
