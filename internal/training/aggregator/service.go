package aggregator

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

var permissions = transport.Permissions{
	pomonav1connect.AggregatorServiceAwaitAttemptProcedure:       {identity.RoleClient, identity.RoleRelay},
	pomonav1connect.AggregatorServiceAwaitModelProcedure:         {identity.RoleClient, identity.RoleRelay},
	pomonav1connect.AggregatorServiceJoinProcedure:               {identity.RoleClient},
	pomonav1connect.JoinBatchServiceJoinBatchProcedure:           {identity.RoleRelay},
	pomonav1connect.AggregatorServiceGetClientKeysProcedure:      {identity.RoleClient, identity.RoleRelay},
	pomonav1connect.AggregatorServicePostponeUploadProcedure:     {identity.RoleClient, identity.RoleRelay},
	pomonav1connect.JoinBatchServiceReportOverdueClientProcedure: {identity.RoleRelay},
	roundwire.ModelPattern:                                       {identity.RoleClient, identity.RoleRelay},
	roundwire.UploadPattern:                                      {identity.RoleClient, identity.RoleRelay},

	pomonav1connect.AggregatorHealthServiceGetAggregatorHealthProcedure: {identity.RoleLedger},
}

func (aggregator *aggregator) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(pomonav1connect.NewAggregatorServiceHandler(aggregator, transport.NewHandlerOptions(),
		connect.WithReadMaxBytes(roundwire.MaxRequestBytes)))
	mux.Handle(pomonav1connect.NewJoinBatchServiceHandler(aggregator, transport.NewHandlerOptions(),
		connect.WithReadMaxBytes(roundwire.MaxRequestBytes)))
	mux.Handle(pomonav1connect.NewAggregatorHealthServiceHandler(aggregator, transport.NewHandlerOptions()))
	mux.HandleFunc(roundwire.ModelPattern, aggregator.serveModel)
	mux.HandleFunc(roundwire.UploadPattern, aggregator.serveUpload)
	return mux
}

// findAttempt returns the attempt that a client named, if it is in progress here.
func (aggregator *aggregator) findAttempt(id *pomonav1.AttemptID) (*attempt, error) {
	if id == nil {
		return nil, apierror.New(apierror.InvalidArgument, "attempt is unset")
	}
	runner, err := aggregator.findRunner(id.GetStudy())
	if err != nil {
		return nil, err
	}
	status, _ := runner.broadcaster.getStatus()
	if status.attempt == nil || roundwire.CompareAttempts(status.attempt.id, id) != 0 {
		return nil, apierror.New(apierror.Stale, "%s is not in progress", roundwire.FormatAttemptID(id))
	}
	return status.attempt, nil
}

// AwaitAttempt implements pomonav1connect.AggregatorServiceHandler.
func (aggregator *aggregator) AwaitAttempt(
	ctx context.Context, request *pomonav1.AwaitAttemptRequest,
) (*pomonav1.AwaitAttemptResponse, error) {
	aggregator.stalls.recordClientCall(request.GetStudy(), time.Now())
	runner, err := aggregator.findRunner(request.GetStudy())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, roundwire.AwaitTimeout)
	defer cancel()
	for {
		status, changed := runner.broadcaster.getStatus()
		response := &pomonav1.AwaitAttemptResponse{StudyState: status.state}
		if status.state != pomonav1.StudyState_STUDY_STATE_RUNNING {
			return response, nil
		}
		if status.hasRunnerStopped || !status.isLeaseConfirmed {
			return nil, newNotLeaseHolderError(request.GetStudy())
		}
		if status.attempt != nil && roundwire.CompareAttempts(status.attempt.id, request.GetAfter()) > 0 {
			response.Announcement = status.attempt.announceAttempt()
		}
		if addresses := runner.probeAddresses.Load(); addresses != nil && response.Announcement != nil {
			response.Announcement.ProbeAddresses = *addresses
		}
		if response.Announcement != nil || ctx.Err() != nil {
			return response, nil
		}
		if err := runner.holdPoll(ctx, changed); err != nil {
			return nil, err
		}
	}
}

// holdPoll waits until changed is closed or ctx ends, unless the server has no memory for another long poll.
func (runner *studyRunner) holdPoll(ctx context.Context, changed <-chan struct{}) error {
	var idleTime time.Duration
	if nextAttemptTime := runner.nextAttemptTime.Load(); nextAttemptTime != nil {
		idleTime = min(time.Until(*nextAttemptTime)-pollReturnTime, maxScheduleSleep)
	}
	releasePoll, err := transport.ReserveLongPoll(ctx, pomonav1connect.AggregatorServiceAwaitAttemptProcedure, idleTime)
	if err != nil {
		runner.broadcaster.recordRefusedClient()
		return err
	}
	defer releasePoll()
	runner.broadcaster.waitForChange(ctx, changed)
	return nil
}

// GetClientKeys implements pomonav1connect.AggregatorServiceHandler.
func (aggregator *aggregator) GetClientKeys(
	_ context.Context, request *pomonav1.GetClientKeysRequest,
) (*pomonav1.GetClientKeysResponse, error) {
	ids, err := roundwire.ParseKeyIDs(request.GetKeyIds())
	if err != nil {
		return nil, err
	}
	attempt, err := aggregator.findAttempt(request.GetAttempt())
	if err != nil {
		return nil, err
	}
	admission, err := attempt.getAdmission()
	if err != nil {
		return nil, err
	}
	response := &pomonav1.GetClientKeysResponse{SignedKeys: make([][]byte, len(request.GetKeyIds()))}
	for position, id := range ids {
		clientIndex, found := admission.roster.FindIndex(id)
		if !found {
			return nil, apierror.New(apierror.NotFound, "key_ids[%d] is %s, which is not in the roster of %s",
				position, id, roundwire.FormatAttemptID(attempt.id))
		}
		response.SignedKeys[position] = admission.members[clientIndex].key.Signed
	}
	return response, nil
}
