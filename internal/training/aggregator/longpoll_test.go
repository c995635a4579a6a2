package aggregator

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// fillLongPollPool makes each AwaitAttempt find the memory for long polls full.
func fillLongPollPool(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for request.URL.Path == pomonav1connect.AggregatorServiceAwaitAttemptProcedure {
			releasePoll, err := transport.ReserveLongPoll(request.Context(), request.URL.Path, 0)
			if err != nil {
				break
			}
			defer releasePoll()
		}
		next.ServeHTTP(writer, request)
	})
}

func TestStudyRunsWithoutMemoryForLongPolls(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", func(started *aggregator) {
		started.server.Close()
		started.server = requireValue(transport.Listen("127.0.0.1:0", transport.ServerOptions{
			Identity: started.identity, Handler: fillLongPollPool(started.newHandler()), Permissions: permissions, MaxCallBytes: 1 << 20,
		}))(t)
		started.address = started.server.GetAddress()
	})
	study := cluster.createStudy(t, "daily", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.RoundCount, spec.Period, spec.StartTime = 2, durationpb.New(24*time.Hour), timestamppb.Now()
	})
	announced, survivors := study.runAttempt(nil)
	study.waitForRelease(survivors)

	request := &pomonav1.AwaitAttemptRequest{Study: "daily", After: announced.GetAttempt()}
	pollUntil(t, func(ctx context.Context) error {
		_, err := study.clients[0].getService(announced.address).AwaitAttempt(ctx, request)
		if apierror.GetRetryDelay(err) != maxScheduleSleep {
			return fmt.Errorf("the poll in a charged slot has error %w, expected a retry delay of %v", err, maxScheduleSleep)
		}
		return nil
	})
}
