package aggregator

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// staleModelLedger alters the first weights that the aggregator reads, as a restore would after that read.
type staleModelLedger struct {
	pomonav1connect.LedgerServiceClient
	hasAltered atomic.Bool
}

func (ledger *staleModelLedger) GetModel(ctx context.Context, request *pomonav1.GetModelRequest) (*pomonav1.GetModelResponse, error) {
	response, err := ledger.LedgerServiceClient.GetModel(ctx, request)
	if weights := response.GetWeights(); len(weights) > 0 && !ledger.hasAltered.Swap(true) {
		weights[len(weights)-4]++
	}
	return response, err
}

func TestCachedModelWithAnotherHashIsNotAnnounced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", func(started *aggregator) { started.ledger = &staleModelLedger{LedgerServiceClient: started.ledger} })
	study := cluster.createStudy(t, "stale", threeHospitals, smallParameterCount, nil)
	announced := study.waitForAttempt(nil)
	released := requireValue(cluster.admin.GetModel(t.Context(), &pomonav1.GetModelRequest{Study: "stale"}))(t)
	if !bytes.Equal(announced.GetModelFile(), released.GetWeights()) {
		t.Errorf("the announced weights are %x, expected the ledger's %x", announced.GetModelFile(), released.GetWeights())
	}
	if first := study.listAttempts()[0]; first.GetReason() != reasonInterrupted {
		t.Errorf("the first attempt is %v, expected reason %q", first, reasonInterrupted)
	}
}

// unreadableStateLedger fails each read of an optimizer's state.
type unreadableStateLedger struct {
	pomonav1connect.LedgerServiceClient
}

func (ledger unreadableStateLedger) GetModel(ctx context.Context, request *pomonav1.GetModelRequest) (*pomonav1.GetModelResponse, error) {
	if request.GetIncludeOptimizerState() {
		return nil, apierror.New(apierror.Unavailable, "the decision group has no leader")
	}
	return ledger.LedgerServiceClient.GetModel(ctx, request)
}

func TestModelIsNotLoadedWithoutItsOptimizerState(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.createStudy(t, "unreadable", threeHospitals, smallParameterCount, nil)
	runner := newStudyRunner(&aggregator{ledger: unreadableStateLedger{cluster.admin}}, "unreadable", nil)
	if err := runner.loadDefinition(requireValue(runner.readStudy(t.Context()))(t)); err != nil {
		t.Fatal(err)
	}
	checkError(t, runner.loadModel(t.Context(), 0), apierror.Unavailable, "optimizer state")
}

// slowOpeningLedger takes two minutes to open an attempt.
type slowOpeningLedger struct {
	pomonav1connect.LedgerServiceClient
}

func (slowOpeningLedger) OpenAttempt(context.Context, *pomonav1.OpenAttemptRequest) (*pomonav1.OpenAttemptResponse, error) {
	time.Sleep(2 * time.Minute)
	return &pomonav1.OpenAttemptResponse{Attempt: &pomonav1.AttemptID{Round: 1, Attempt: 1}}, nil
}

func TestAttemptThatOpensAfterItsSlotIsAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner := newStudyRunner(&aggregator{ledger: slowOpeningLedger{}}, "late", nil)
		runner.definition = &studyDefinition{
			schedule: schedule{startTime: time.Now(), period: time.Minute, joinTimeout: time.Second, uploadTimeout: 10 * time.Second},
		}
		planned, _ := runner.definition.schedule.planAttempt(time.Now(), 0)
		if _, err := runner.openAttempt(t.Context(), planned, 0); err == nil || runner.pendingAbort.GetReason() != reasonSlotMissed {
			t.Errorf("error is %v and pendingAbort is %v, expected reason %q", err, runner.pendingAbort, reasonSlotMissed)
		}
	})
}
