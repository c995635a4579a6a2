package relay

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/callmux"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	// joinBatchDelay is how long a batch collects joins. A relay cannot know how many will come.
	joinBatchDelay = 10 * time.Millisecond
	// maxJoinBatchBytes keeps a batch, with its framing, in one callmux frame. A larger call uses HTTP/2.
	maxJoinBatchBytes = callmux.MaxRequestBytes - 4<<10
)

// joinBatch is the joins of one JoinBatch call.
type joinBatch struct {
	joins     []*pomonav1.RelayedJoin
	byteCount int
	// done is closed once results, which is indexed like joins, or err is set, and replyTime.
	done      chan struct{}
	results   []*pomonav1.RelayedJoinResult
	err       error
	replyTime time.Time
}

// member is a client to which the relay has passed an admission.
type member struct {
	clientIndex                           uint32
	wordCount, bitWidth, sealedSharesSize int
	uploadLock                            chan struct{}
	// sum is nil until it holds the client's vector.
	sum *sum
}

// Join implements pomonav1connect.AggregatorServiceHandler. The aggregator checks the request, for
// the name that the relay has authenticated.
func (relay *relay) Join(ctx context.Context, request *pomonav1.JoinRequest) (*pomonav1.JoinResponse, error) {
	attempt, err := relay.findAttempt(request.GetAttempt())
	if err != nil {
		return nil, err
	}
	attempt.addJoining(1)
	defer attempt.addJoining(-1)
	request.Attempt = nil
	join := &pomonav1.RelayedJoin{ClientName: transport.GetPrincipal(ctx).Name, Request: request}
	for {
		batch, position := attempt.enqueueJoin(join)
		select {
		case <-batch.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if batch.err != nil {
			return nil, batch.err
		}
		switch result := batch.results[position]; {
		case result.GetError() != nil:
			return nil, apierror.FromDetail(result.GetError())
		case result.GetResponse().GetNeedsSignedKey():
			return result.GetResponse(), nil
		case result.GetResponse() != nil:
			return attempt.addMember(ctx, join, result.GetResponse(), batch.replyTime)
		}
	}
}

func (attempt *attempt) addJoining(delta int) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	attempt.joiningCount += delta
	attempt.forwardIfDue()
}

func (attempt *attempt) enqueueJoin(join *pomonav1.RelayedJoin) (batch *joinBatch, position int) {
	byteCount := proto.Size(join)
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	batch = attempt.openBatch
	if batch == nil || len(batch.joins) == roundwire.MaxJoinBatchLength || batch.byteCount+byteCount > maxJoinBatchBytes {
		batch = &joinBatch{done: make(chan struct{})}
		attempt.openBatch = batch
		time.AfterFunc(min(joinBatchDelay, time.Until(attempt.joinDeadline)/16), func() { attempt.sendJoins(batch) })
	}
	batch.joins, batch.byteCount = append(batch.joins, join), batch.byteCount+byteCount
	return batch, len(batch.joins) - 1
}

// sendJoins makes one try. After a failure the clients join directly, which changes nothing for
// those whose joins had arrived.
func (attempt *attempt) sendJoins(batch *joinBatch) {
	defer close(batch.done)
	attempt.mutex.Lock()
	if attempt.openBatch == batch {
		attempt.openBatch = nil
	}
	attempt.mutex.Unlock()

	ctx, cancel := context.WithDeadline(attempt.study.relay.lifetime, attempt.announcedUploadDeadline.Add(lateReplyTimeout))
	defer cancel()
	response, err := attempt.holder.joins.JoinBatch(ctx, &pomonav1.JoinBatchRequest{Attempt: attempt.id, Joins: batch.joins})
	if err == nil && len(response.GetResults()) != len(batch.joins) {
		err = apierror.New(apierror.Unavailable, "the aggregator's results has %d elements, expected %d",
			len(response.GetResults()), len(batch.joins))
	}
	batch.results, batch.err, batch.replyTime = response.GetResults(), err, time.Now()
}

// addMember records an admission, and returns it with the time that is left now.
func (attempt *attempt) addMember(
	ctx context.Context, join *pomonav1.RelayedJoin, response *pomonav1.JoinResponse, replyTime time.Time,
) (*pomonav1.JoinResponse, error) {
	assignment, err := secagg.ParseAssignment(response.GetAssignment())
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "the aggregator's %v", err)
	}
	bitWidth, err := secagg.ParseBitWidth("upload_bit_width", response.GetUploadBitWidth())
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "the aggregator's %v", err)
	}
	uploadDeadline := replyTime.Add(response.GetUploadTimeLeft().AsDuration())
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	if attempt.uploadDeadline.IsZero() {
		attempt.uploadDeadline, attempt.uploadWindow = uploadDeadline, time.Until(uploadDeadline)
		attempt.uploads = roundwire.NewUploadTracker(uploadDeadline, roundwire.RelayGracePeriod, attempt.reportOverdueClient)
	}
	if name := join.GetClientName(); attempt.membersByName[name] == nil {
		attempt.membersByName[name] = &member{
			clientIndex:      assignment.ClientIndex,
			wordCount:        assignment.Context.GetMaskedLength(),
			bitWidth:         bitWidth,
			sealedSharesSize: assignment.GetSealedSharesSize(),
			uploadLock:       make(chan struct{}, 1),
		}
		attempt.uploads.AddClient(assignment.ClientIndex)
	}
	attempt.uploads.StartSendDelay(assignment.ClientIndex, join.GetRequest().GetSendDelay())
	response.UploadTimeLeft, response.UploadBitWidth = roundwire.ComputeTimeLeft(uploadDeadline), roundwire.SelectOfferedBitWidth(ctx, bitWidth)
	return response, nil
}

// findMember returns the member of sender, which must have clientIndex.
func (attempt *attempt) findMember(sender identity.Principal, clientIndex uint32) (*member, error) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	switch member := attempt.membersByName[sender.Name]; {
	case member == nil:
		return nil, apierror.New(apierror.Unavailable, "%s has not joined %s through this relay", sender, roundwire.FormatAttemptID(attempt.id))
	case clientIndex != member.clientIndex:
		return nil, apierror.New(apierror.PermissionDenied, "client_index is %d, which is not the roster index of %s", clientIndex, sender)
	default:
		return member, nil
	}
}
