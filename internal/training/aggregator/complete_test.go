package aggregator

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

func TestAttemptBelowMinClientCountIsNotCharged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", nil)
	study := cluster.createStudy(t, "complete", []int{0, 1, 2, 3, 4}, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.MinClientCount, spec.JoinTimeout, spec.UploadTimeout = 5, durationpb.New(3*time.Second), durationpb.New(4*time.Second)
	})
	var announced announcedAttempt
	for _, testCase := range []struct {
		joinCount, uploadCount int
		expectedReason         string
	}{{4, 0, reasonAwaitingApprovals}, {5, 4, reasonTooManyDropouts}} {
		announced = study.waitForAttempt(announced.GetAttempt())
		joined, _ := study.tryJoins(announced, study.clients[:testCase.joinCount])
		study.uploadVectors(joined[:testCase.uploadCount])
		outcome := study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
		if outcome.GetReason() != testCase.expectedReason || !strings.Contains(outcome.GetDetail(), "4 clients, expected min_client_count 5") {
			t.Errorf("outcome is %v, expected %+v", outcome, testCase)
		}
	}
	study.waitForSpend("shared", 0)
}

// shardOutage reports an unavailable shard in every reservation.
type shardOutage struct {
	pomonav1connect.LedgerServiceClient
}

func (ledger shardOutage) ReserveAttempt(ctx context.Context, request *pomonav1.ReserveAttemptRequest) (*pomonav1.ReserveAttemptResponse, error) {
	response, err := ledger.LedgerServiceClient.ReserveAttempt(ctx, request)
	if err == nil {
		response.UnavailableShards = []uint32{1}
	}
	return response, err
}

func TestStatisticsRoundWaitsForEveryShard(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", func(started *aggregator) { started.ledger = shardOutage{started.ledger} })
	study := cluster.createStudyOfTensors(t, "counts", threeHospitals, studyspec.GetPlaceholderModel().GetTensors(), func(spec *pomonav1.StudySpec) {
		spec.JoinTimeout, spec.UploadTimeout = durationpb.New(3*time.Second), durationpb.New(4*time.Second)
		spec.Optimizer, spec.Data = nil, &pomonav1.DataSpec{Table: "visits"}
		spec.Statistics = []*pomonav1.Statistic{{Function: pomonav1.StatisticFunction_STATISTIC_FUNCTION_COUNT}}
	})
	announced := study.waitForAttempt(nil)
	_, err := study.tryJoins(announced, study.clients)
	checkError(t, err, apierror.Stale, reasonShardUnavailable)
	study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
	study.waitForSpend("shared", 0)
}
