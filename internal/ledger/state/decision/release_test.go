package decision

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestRejectedRoundPausesUnlessNoiseWasAllowedAfterItsCommit(t *testing.T) {
	for _, isAllowedBeforeCommit := range []bool{false, true} {
		group := newThirdVersionStudyGroup(t)
		group.mustApply(&statev1.SetStudyState{Study: testStudy, State: studyRunning, AllowNoisyRounds: &isAllowedBeforeCommit})
		release := group.makeRelease(group.commitRound(1))
		release.RejectionReason = "noise"
		if !isAllowedBeforeCommit {
			group.mustApply(&statev1.SetStudyState{Study: testStudy, State: studyRunning, AllowNoisyRounds: new(false)})
		}
		group.mustApply(release)
		if state := group.getTestStudy().State; state != studyPaused {
			t.Errorf("isAllowedBeforeCommit %t: state is %v, expected paused", isAllowedBeforeCommit, state)
		}
	}
}

func TestCommitRecordsThePeakRoster(t *testing.T) {
	group := newThirdVersionStudyGroup(t)
	for _, clientCount := range []uint32{5, 3} {
		commit := group.reserveAttempt(makeOpenAttempt(1, uint64(clientCount)))
		commit.Round.RosterClientCount = clientCount
		group.mustApply(group.makeRelease(group.mustApply(commit).Outcome.GetAttempt()))
	}
	if count := group.getTestStudy().PeakRosterClientCount; count != 5 {
		t.Errorf("peak_roster_client_count is %d, expected 5", count)
	}
}

func TestStalledStudyDoesNotMoveToADrainingAggregator(t *testing.T) {
	group := newThirdVersionStudyGroup(t)
	commit := group.reserveAttempt(makeOpenAttempt(1, 1))
	group.mustApply(makeRenewal(2, pomonav1.LeaseMode_LEASE_MODE_DRAINING))
	renewal := makeRenewal(1, 0)
	renewal.Request.StalledStudies = []string{testStudy}
	group.mustApply(renewal)
	group.expectState(commit.Subject, stateReserved)
}

func TestSkipAndPinOfAnUnknownStudyAreRejected(t *testing.T) {
	group := newThirdVersionStudyGroup(t)
	subject := MakeAttemptSubject(&pomonav1.AttemptID{Study: "unknown", Round: 1, Attempt: 1})
	group.expectRejection(&statev1.Abort{Subject: subject, SkipsRound: true}, apierror.NotFound, "unknown")
	group.expectRejection(&statev1.PinModel{Study: "unknown", RequestId: 1}, apierror.NotFound, "unknown")
}

func TestOpeningWithARepeatedShardIsRejected(t *testing.T) {
	open, _ := makeOpenTransaction("key")
	open.Shards = []uint32{1, 1}
	newTestGroup(t).expectRejection(open, apierror.InvalidArgument, "shards[1]")
}
