package aggregator

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// pausingLedger stands for an aggregator that is stopped just before or after a study's commit. From
// then until resumed is closed, that study makes no progress and the lease is not renewed.
type pausingLedger struct {
	pomonav1connect.LedgerServiceClient
	// pausesAfterCommit lists the studies to stop. The lease lapses once all have stopped.
	pausesAfterCommit map[string]bool
	isArmed           atomic.Bool
	pausedCount       atomic.Int32
	resumed           chan struct{}
	// lateCommitErrors receives the result of each commit that was sent after the pause.
	lateCommitErrors chan error
}

func (ledger *pausingLedger) RenewLease(ctx context.Context, request *pomonav1.RenewLeaseRequest) (*pomonav1.RenewLeaseResponse, error) {
	if int(ledger.pausedCount.Load()) == len(ledger.pausesAfterCommit) {
		<-ledger.resumed
	}
	return ledger.LedgerServiceClient.RenewLease(ctx, request)
}

func (ledger *pausingLedger) CommitAttempt(
	ctx context.Context, request *pomonav1.CommitAttemptRequest,
) (*pomonav1.CommitAttemptResponse, error) {
	if !ledger.isArmed.Load() {
		return ledger.LedgerServiceClient.CommitAttempt(ctx, request)
	}
	pause := func() {
		ledger.pausedCount.Add(1)
		<-ledger.resumed
	}
	if ledger.pausesAfterCommit[request.GetAttempt().GetStudy()] {
		defer pause()
		return ledger.LedgerServiceClient.CommitAttempt(ctx, request)
	}
	pause()
	response, err := ledger.LedgerServiceClient.CommitAttempt(context.WithoutCancel(ctx), request)
	ledger.lateCommitErrors <- err
	return response, err
}

func TestTakeoverBeforeAndAfterCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	ledger := &pausingLedger{
		pausesAfterCommit: map[string]bool{"before": false, "after": true, "periodic": true},
		resumed:           make(chan struct{}),
		lateCommitErrors:  make(chan error, 1),
	}
	stopFirst := cluster.startAggregator(t,
		"first", func(started *aggregator) { ledger.LedgerServiceClient, started.ledger = started.ledger, ledger })
	resumeFirst := sync.OnceFunc(func() { close(ledger.resumed) })
	defer resumeFirst()
	before := cluster.createStudy(t, "before", threeHospitals, smallParameterCount, nil)
	after := cluster.createStudy(t, "after", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) { spec.RoundCount = 2 })
	periodic := cluster.createStudy(t, "periodic", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.RoundCount, spec.Period, spec.StartTime = 2, durationpb.New(time.Hour), timestamppb.Now()
	})

	// The round that is taken over starts from an optimizer state that only the ledger can supply.
	firstRound, firstSurvivors := after.runAttempt(nil)
	costUnits := after.waitForRelease(firstSurvivors)
	ledger.isArmed.Store(true)
	_, secondSurvivors := after.runAttempt(firstRound.GetAttempt())
	interrupted, _ := before.runAttempt(nil)
	charged, periodicSurvivors := periodic.runAttempt(nil)
	cluster.startAggregator(t, "second", nil)

	costUnits += after.waitForRelease(secondSurvivors)
	periodicCostUnits := periodic.waitForRelease(periodicSurvivors)
	before.waitForOutcome(interrupted.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED)
	before.waitForSpend("shared", 0)
	retry := before.waitForAttempt(interrupted.GetAttempt())
	if id := retry.GetAttempt(); id.GetRound() != 1 || id.GetAttempt() != 2 || retry.address == interrupted.address {
		t.Errorf("retry is %v at %s, expected attempt 2 of round 1 at the second aggregator", id, retry.address)
	}
	retrySurvivors := before.joinClients(retry, before.clients)

	// The first aggregator continues where it stopped, in the middle of the retry.
	resumeFirst()
	checkError(t, <-ledger.lateCommitErrors, apierror.Stale, "")
	before.uploadVectors(retrySurvivors)
	before.waitForSpend("shared", before.waitForRelease(retrySurvivors))
	stopFirst()

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	response, _ := periodic.clients[0].getService(retry.address).AwaitAttempt(ctx,
		&pomonav1.AwaitAttemptRequest{Study: "periodic", After: charged.GetAttempt()})
	if attempts := periodic.listAttempts(); response.GetAnnouncement() != nil || len(attempts) != 1 {
		t.Errorf("attempts are %v, expected no second round in the charged slot", attempts)
	}
	periodic.waitForSpend("shared", periodicCostUnits)
	after.waitForSpend("shared", costUnits)
	after.checkWeights(firstSurvivors, secondSurvivors)
	if attempts := after.listAttempts(); attempts[0].GetTimings() == nil || attempts[1].GetTimings() != nil {
		t.Errorf("attempts are %v, expected timings only for the round that was not taken over", attempts)
	}
}

func TestShutdownFinishesAttemptAndEndsLease(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	stopAggregator := cluster.startAggregator(t, "only", nil)
	active := cluster.createStudy(t, "active", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) { spec.RoundCount = 2 })
	cluster.createStudy(t, "idle", threeHospitals, smallParameterCount, nil)
	checkUnassigned := func(ctx context.Context, name string) error {
		response, err := cluster.admin.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: name})
		if holder := response.GetStudy().GetAggregatorName(); holder != "" {
			return fmt.Errorf("study %q is assigned to %q", name, holder)
		}
		return err
	}
	joined := active.joinClients(active.waitForAttempt(nil), active.clients)

	go stopAggregator()
	pollUntil(t, func(ctx context.Context) error { return checkUnassigned(ctx, "idle") })
	active.uploadVectors(joined)
	stopAggregator()
	if err := checkUnassigned(t.Context(), "active"); err != nil {
		t.Error(err)
	}
	active.waitForRelease(joined)
}
