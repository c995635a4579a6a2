package aggregator

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
)

// releaseInterceptor passes each release to interceptRelease.
type releaseInterceptor struct {
	pomonav1connect.LedgerServiceClient
	interceptRelease func(context.Context, pomonav1connect.LedgerServiceClient, *pomonav1.ReleaseModelRequest) error
}

func (ledger releaseInterceptor) ReleaseModel(ctx context.Context, request *pomonav1.ReleaseModelRequest) (*pomonav1.ReleaseModelResponse, error) {
	if err := ledger.interceptRelease(ctx, ledger.LedgerServiceClient, request); err != nil {
		return nil, err
	}
	return ledger.LedgerServiceClient.ReleaseModel(ctx, request)
}

func TestAggregatorServesTheReleaseThatCameFirst(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", func(started *aggregator) {
		started.ledger = releaseInterceptor{started.ledger, func(
			ctx context.Context, ledger pomonav1connect.LedgerServiceClient, request *pomonav1.ReleaseModelRequest,
		) error {
			other := proto.CloneOf(request)
			other.Weights[len(other.Weights)-4]++
			_, err := ledger.ReleaseModel(ctx, other)
			return err
		}}
	})
	study := cluster.createStudy(t, "second", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) { spec.RoundCount = 2 })
	first, _ := study.runAttempt(nil)
	second := study.waitForAttempt(first.GetAttempt())
	released := requireValue(cluster.admin.GetModel(t.Context(), &pomonav1.GetModelRequest{Study: "second"}))(t)
	if !bytes.Equal(second.GetModelFile(), released.GetWeights()) || second.GetAttempt().GetAttempt() != 1 {
		t.Errorf("%v has weights %x, expected attempt 1 with the ledger's %x", second.GetAttempt(), second.GetModelFile(), released.GetWeights())
	}
}

func TestReleaseOutlastsTheDefaultCallTimeout(t *testing.T) {
	t.Parallel()
	cluster, timeouts := startCluster(t), make(chan time.Duration, 1)
	cluster.startAggregator(t, "only", func(started *aggregator) {
		started.ledger = releaseInterceptor{started.ledger, func(
			ctx context.Context, _ pomonav1connect.LedgerServiceClient, _ *pomonav1.ReleaseModelRequest,
		) error {
			deadline, _ := ctx.Deadline()
			timeouts <- time.Until(deadline)
			return nil
		}}
	})
	cluster.createStudy(t, "slow", threeHospitals, smallParameterCount, nil).runAttempt(nil)
	if timeout := <-timeouts; timeout < 4*ledgerclient.DefaultTimeout {
		t.Errorf("the release may take %s, expected at least four times a commit's %s", timeout, ledgerclient.DefaultTimeout)
	}
}

func TestRunnerEndsWhenItsStudyWasLostAndReturned(t *testing.T) {
	lease := newLease(nil, nil, 0)
	var canceled []string
	for _, name := range []string{"kept", "returned"} {
		lease.runnersByStudy[name] = &studyRunner{assignmentNumber: 1, cancel: func() { canceled = append(canceled, name) }}
	}
	lease.retainRunners([]*pomonav1.Study{{Name: "kept", AssignmentNumber: 1}, {Name: "returned", AssignmentNumber: 3}})
	if !slices.Equal(canceled, []string{"returned"}) || len(lease.runnersByStudy) != 1 {
		t.Errorf("canceled runners are %v, and %d remain; expected only the returned one to end", canceled, len(lease.runnersByStudy))
	}
}
