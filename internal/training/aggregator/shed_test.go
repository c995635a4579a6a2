package aggregator

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestRoundThatExceedsMemoryIsShedUnannouncedAndRunsNext(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var server *aggregator
	cluster.startAggregator(t, "only", func(started *aggregator) {
		server, started.roundMemory = started, newRoundMemory(1)
	})
	first := cluster.createStudy(t, "first", threeHospitals, smallParameterCount, nil)
	second := cluster.createStudy(t, "second", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.JoinTimeout = durationpb.New(4 * time.Second)
	})
	joined := first.joinClients(first.waitForAttempt(nil), first.clients)
	announcements := make(chan announcedAttempt, 1)
	go func() { announcements <- second.waitForAttempt(nil) }()
	shedID := &pomonav1.AttemptID{Study: "second", Round: 1, Attempt: 1}
	outcome := second.waitForOutcome(shedID, pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
	const expectedReason = "the aggregator is overloaded and shed the round; the bottleneck is memory"
	if outcome.GetReason() != expectedReason {
		t.Errorf("outcome is %v, expected the reason %q", outcome, expectedReason)
	}
	shedWork := requireValue(server.GetAggregatorHealth(t.Context(), nil))(t).GetShedWork()
	if len(shedWork) != 1 || shedWork[0].GetTenant() != "second" || shedWork[0].GetRefusalCount() != 1 {
		t.Errorf("shed work is %v, expected one round of the second study", shedWork)
	}

	first.uploadVectors(joined)
	first.waitForRelease(joined)
	announced := <-announcements
	if announced.GetAttempt().GetAttempt() != 2 {
		t.Errorf("the first announcement is of %v, expected attempt 2", announced.GetAttempt())
	}
	joined = second.joinClients(announced, second.clients)
	second.uploadVectors(joined)
	second.waitForRelease(joined)
	pollUntil(t, func(context.Context) error {
		request := server.roundMemory.requestBytes(1)
		defer request.releaseBytes()
		if !isGranted(request) {
			return errors.New("a finished round still holds memory")
		}
		return nil
	})
}

type overloadedTrustee struct {
	pomonav1connect.TrusteeServiceClient
}

func (overloadedTrustee) GetNonce(context.Context, *pomonav1.GetNonceRequest) (*pomonav1.GetNonceResponse, error) {
	return nil, apierror.FromDetail(apierror.NewOverloadDetail(pomonav1.Resource_RESOURCE_CPU, time.Second, "refused"))
}

func TestOverloadedTrusteesShedTheRoundBeforeTraining(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", func(started *aggregator) {
		for _, processes := range requireValue(started.trustees.getCurrentClients())(t).processes[:2] {
			processes[0].TrusteeServiceClient = overloadedTrustee{}
		}
	})
	study := cluster.createStudy(t, "shed", threeHospitals, smallParameterCount, nil)
	announced := study.waitForAttempt(nil)
	const expectedReason = "a trustee is overloaded and shed the round; the bottleneck is cpu"
	_, err := study.tryJoins(announced, study.clients)
	checkError(t, err, apierror.Stale, expectedReason)
	outcome := study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
	if !strings.HasPrefix(outcome.GetReason(), expectedReason) || outcome.GetNamedCount() != 0 {
		t.Errorf("outcome is %v, expected the reason %q and no reservation", outcome, expectedReason)
	}
}

func TestRefusedReservationIsReportedAsShedByTheLedger(t *testing.T) {
	cause := apierror.FromDetail(apierror.NewOverloadDetail(pomonav1.Resource_RESOURCE_DISK, time.Second, "refused"))
	refused, result := new(studyRunner).explainFailure(t.Context(), nil, cause)
	const expectedReason = "the ledger is overloaded and shed the round; the bottleneck is disk"
	if refused.reason != expectedReason || result != resultShed {
		t.Errorf("reason is %q with result %q, expected %q with %q", refused.reason, result, expectedReason, resultShed)
	}
}

// sheddingLedger sheds the first round for an hour.
type sheddingLedger struct {
	pomonav1connect.LedgerServiceClient
	hasShed atomic.Bool
}

func (ledger *sheddingLedger) OpenAttempt(ctx context.Context, request *pomonav1.OpenAttemptRequest) (*pomonav1.OpenAttemptResponse, error) {
	if !ledger.hasShed.Swap(true) {
		return nil, apierror.FromDetail(apierror.NewOverloadDetail(pomonav1.Resource_RESOURCE_DISK, time.Hour, "refused"))
	}
	return ledger.LedgerServiceClient.OpenAttempt(ctx, request)
}

func TestRoundThatTheLedgerShedsIsRetriedInItsSlot(t *testing.T) {
	t.Parallel()
	cluster, startTime := startCluster(t), time.Now().Truncate(time.Second)
	cluster.startAggregator(t, "only", func(started *aggregator) { started.ledger = &sheddingLedger{LedgerServiceClient: started.ledger} })
	study := cluster.createStudy(t, "shed", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.Period, spec.StartTime = durationpb.New(time.Hour), timestamppb.New(startTime)
	})
	if slotStart := study.waitForAttempt(nil).GetScheduledStart().AsTime(); slotStart.Sub(startTime).Abs() > time.Minute {
		t.Errorf("the attempt is of the slot at %v, expected that at %v", slotStart, startTime)
	}
	if delay := new(studyRunner).limitShedDelay(time.Minute); delay != time.Minute {
		t.Errorf("a study without a cached model waits for %v, expected the ledger's 1m0s", delay)
	}
}
