package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// singleAttemptAggregator has one open attempt. Its long polls time out at once.
type singleAttemptAggregator struct {
	pomonav1connect.AggregatorServiceClient
	openID *pomonav1.AttemptID
}

func (aggregator *singleAttemptAggregator) AwaitAttempt(
	_ context.Context, request *pomonav1.AwaitAttemptRequest,
) (*pomonav1.AwaitAttemptResponse, error) {
	response := &pomonav1.AwaitAttemptResponse{StudyState: pomonav1.StudyState_STUDY_STATE_RUNNING}
	if roundwire.CompareAttempts(aggregator.openID, request.After) > 0 {
		response.Announcement = &pomonav1.AttemptAnnouncement{
			Attempt: aggregator.openID, JoinTimeLeft: durationpb.New(time.Hour), ModelFile: []byte("model"),
		}
	}
	return response, nil
}

func TestRelayFollowsAStudyThatReusesALostName(t *testing.T) {
	t.Run("join deadline", func(t *testing.T) { checkReusedName(t, func(lost *attempt) { lost.joinDeadline = time.Time{} }) })
	t.Run("admission", func(t *testing.T) { checkReusedName(t, func(lost *attempt) { lost.uploadDeadline = time.Now() }) })
}

func checkReusedName(t *testing.T, closeJoining func(*attempt)) {
	t.Helper()
	aggregator, relay := &singleAttemptAggregator{}, &relay{lifetime: t.Context()}
	holder := &leaseHolder{address: "aggregator", breaker: &circuitBreaker{}, service: aggregator}
	study := &study{relay: relay, name: "sepsis", holder: holder}
	relay.studiesByName.Store(study.name, study)
	awaitAttempt := func() *pomonav1.AttemptID {
		request := &pomonav1.AwaitAttemptRequest{Study: study.name, AggregatorAddress: holder.address}
		return testutil.Must(relay.AwaitAttempt(t.Context(), request)).GetAnnouncement().GetAttempt()
	}
	aggregator.openID = &pomonav1.AttemptID{Study: study.name, Round: 7, Attempt: 1}
	awaitAttempt()
	lost := study.getLatest()
	closeJoining(lost)
	for range 3 {
		if id := awaitAttempt(); id != nil || study.getLatest() != lost {
			t.Fatalf("the relay announced %v, expected it to keep the open attempt, whose join window has ended", id)
		}
	}
	aggregator.openID = &pomonav1.AttemptID{Study: study.name, Round: 1, Attempt: 1}
	if id := awaitAttempt(); !proto.Equal(id, aggregator.openID) {
		t.Errorf("the relay announced %v, expected %v", id, aggregator.openID)
	}
}

// refusingAggregator has no memory for a long poll.
type refusingAggregator struct {
	pomonav1connect.AggregatorServiceClient
}

func (refusingAggregator) AwaitAttempt(context.Context, *pomonav1.AwaitAttemptRequest) (*pomonav1.AwaitAttemptResponse, error) {
	return nil, apierror.FromDetail(apierror.NewOverloadDetail(pomonav1.Resource_RESOURCE_MEMORY, time.Second, "refused"))
}

func TestRelayWaitsOutARefusedPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay, startTime := &relay{lifetime: t.Context()}, time.Now()
		holder := &leaseHolder{address: "aggregator", breaker: &circuitBreaker{}, service: refusingAggregator{}}
		relay.studiesByName.Store("sepsis", &study{relay: relay, name: "sepsis", holder: holder})
		response, err := relay.AwaitAttempt(t.Context(), &pomonav1.AwaitAttemptRequest{Study: "sepsis", AggregatorAddress: holder.address})
		if err != nil || response.GetStudyState() != pomonav1.StudyState_STUDY_STATE_RUNNING || time.Since(startTime) != time.Second {
			t.Errorf("the response is %v with error %v after %v, expected a running study after 1s", response, err, time.Since(startTime))
		}
	})
}
