package relay

import (
	"context"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// reportOverdueClient forwards the open sum if it lacks only overdue clients, and tells the aggregator about this one.
func (attempt *attempt) reportOverdueClient(clientIndex uint32) {
	attempt.mutex.Lock()
	attempt.forwardIfDue()
	uploadDeadline := attempt.uploadDeadline
	attempt.mutex.Unlock()

	ctx, cancel := context.WithDeadline(attempt.study.relay.lifetime, uploadDeadline)
	defer cancel()
	// Without the report, the aggregator waits until the upload deadline.
	_, _ = attempt.holder.joins.ReportOverdueClient(ctx, &pomonav1.ReportOverdueClientRequest{Attempt: attempt.id, ClientIndex: clientIndex})
}

// PostponeUpload implements pomonav1connect.AggregatorServiceHandler.
func (relay *relay) PostponeUpload(ctx context.Context, request *pomonav1.PostponeUploadRequest) (*pomonav1.PostponeUploadResponse, error) {
	attempt, err := relay.findAttempt(request.GetAttempt())
	if err != nil {
		return nil, err
	}
	member, err := attempt.findMember(transport.GetPrincipal(ctx), request.GetClientIndex())
	if err != nil {
		return nil, err
	}
	if mayBeReported := attempt.uploads.PostponeClient(member.clientIndex); mayBeReported {
		return attempt.holder.service.PostponeUpload(ctx, request)
	}
	return &pomonav1.PostponeUploadResponse{}, nil
}
