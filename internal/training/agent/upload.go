package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/flight"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// ErrUploadUnconfirmed accompanies the error of an upload that may be in the aggregator's sum.
var ErrUploadUnconfirmed = errors.New("the update was sent but not confirmed, and its patients may be charged")

// Upload is a masked vector and its sealed shares, which never change. It is safe for concurrent use.
type Upload struct {
	attempt  *Attempt
	header   *pomonav1.UploadHeader
	sendTime time.Time
	// declaration and stopFollowing are the update's.
	declaration   *declaration
	stopFollowing func()
	// mayBeInSum is set by a request that sent its whole body and got no error response.
	mayBeInSum atomic.Bool

	mutex  sync.RWMutex  // guards vector; each Send holds it for reading
	vector secagg.Vector // unset after Close
}

func newUpload(update *Update, vector secagg.Vector, sealedShares []byte) *Upload {
	contributor := &pomonav1.Contributor{ClientIndex: update.assignment.ClientIndex, SealedShares: sealedShares}
	return &Upload{
		attempt:  update.attempt,
		header:   &pomonav1.UploadHeader{Attempt: update.attempt.GetID(), Contributors: []*pomonav1.Contributor{contributor}},
		sendTime: update.schedule.sendTime,
		vector:   vector,

		declaration:   update.declaration,
		stopFollowing: update.stopFollowing,
	}
}

// Send waits for the send time, if there is one, and returns nil once the vector is in the
// aggregator's sum. If a relay takes the vector and does not confirm it in time, Send uploads the
// same bytes directly. The aggregator adds whichever copy arrives first, and discards the other.
func (upload *Upload) Send(ctx context.Context) error {
	receipt, err := upload.Submit(ctx)
	if receipt == nil {
		return err
	}
	confirmationCtx, cancel := context.WithDeadline(ctx, receipt.fallbackTime)
	defer cancel()
	if err = receipt.AwaitConfirmation(confirmationCtx); needsFallback(ctx, err) {
		upload.attempt.agent.logger.Debug("upload bypasses the relay", "error", err)
		_, err = upload.sendVector(ctx, upload.attempt.bypassRelay())
		return err
	}
	return upload.markUnconfirmed(err)
}

func (upload *Upload) markUnconfirmed(err error) error {
	if err == nil || !upload.mayBeInSum.Load() {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUploadUnconfirmed, err)
}

// Submit is the first half of Send. It returns a receipt if a relay has taken the vector, and
// neither a receipt nor an error if the vector is in the aggregator's sum.
func (upload *Upload) Submit(ctx context.Context) (*Receipt, error) {
	defer upload.stopFollowing()
	if err := upload.attempt.sleepUntil(ctx, upload.sendTime); err != nil {
		return nil, err
	}
	receipt, err := upload.sendVector(ctx, upload.attempt)
	if err == nil {
		upload.declaration.stopTimer()
	}
	return receipt, err
}

func (upload *Upload) sendVector(ctx context.Context, attempt *Attempt) (receipt *Receipt, err error) {
	upload.mutex.RLock()
	defer upload.mutex.RUnlock()
	if upload.vector.Bytes == nil {
		return nil, errors.New("the upload is closed")
	}
	startTime := time.Now()
	defer func() {
		// The wait for a lost aggregator says nothing about the link, and would make the retry wait as long for a dropout.
		if !errors.Is(err, errLeaseMoved) {
			attempt.agent.lastUploadDuration.Store(int64(time.Since(startTime)))
		}
	}()
	// A reply may be in transit when the next attempt is announced, and the client must still join that one.
	ctx, release := attempt.bindExtendedLifetime(ctx, attempt.feed.getWatchDelay())
	defer release()
	err = attempt.callAggregator(ctx, func(ctx context.Context, server server) (err error) {
		recordProgress := func() {}
		if server.isRelay {
			var cancel context.CancelFunc
			ctx, recordProgress, cancel = startRelayTimeout(ctx, attempt.GetUploadDeadline())
			defer cancel()
		}
		receipt, err = upload.sendRequest(ctx, server, recordProgress)
		return err
	})
	if err != nil && errors.Is(context.Cause(ctx), ErrAttemptEnded) {
		err = fmt.Errorf("%w: %w", ErrAttemptEnded, err)
	}
	return receipt, upload.markUnconfirmed(attempt.wrapError("upload", err))
}

// startRelayTimeout cancels an upload to a relay once it has made no progress for half of the time that was left, because the
// probes may detect a paused relay only after uploadDeadline. The other half is for a direct upload.
func startRelayTimeout(ctx context.Context, uploadDeadline time.Time) (_ context.Context, recordProgress func(), _ context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	startTime, timer := time.Now(), time.AfterFunc(time.Until(uploadDeadline)/2, cancel)
	recordProgress = func() {
		// Socket buffers hide the progress of the last bytes. So there is no timeout if the probes suffice, and it is no
		// shorter than the time used so far, which a direct upload on the same link would need again.
		if timeout := max(time.Until(uploadDeadline)/2, time.Since(startTime)); timeout < maxRelayDetectionTime {
			timer.Reset(timeout)
		} else {
			timer.Stop()
		}
	}
	return ctx, recordProgress, func() {
		timer.Stop()
		cancel()
	}
}

func (upload *Upload) sendRequest(ctx context.Context, server server, recordProgress func()) (*Receipt, error) {
	request, err := roundwire.NewUploadRequest(ctx, server.address, upload.header, upload.vector)
	if err != nil {
		return nil, err
	}
	if request.ContentLength <= maxSmallUploadBytes {
		defer server.vectors.acquireSmallUploadLock(ctx, server.address, upload.attempt.GetUploadDeadline())()
	}
	if err := upload.attempt.checkRevocation(); err != nil {
		return nil, err
	}
	if err := runGuard(ctx, Guard.CheckUpload); err != nil {
		return nil, err
	}
	guard := guardBody(request, recordProgress)
	response, err := roundwire.SendUpload(server.vectors.Client, request)
	readByteCount := guard.revokeAccess()
	if readByteCount >= request.ContentLength && apierror.GetDetail(err) == nil {
		upload.mayBeInSum.Store(true)
	}
	clientIndex := upload.header.GetContributors()[0].GetClientIndex()
	if receipt := response.GetReceipt(); receipt != nil && server.isRelay {
		return &Receipt{upload.attempt, clientIndex, receipt.GetSumId(), time.Now().Add(receipt.GetFallbackTimeLeft().AsDuration())}, nil
	}
	if err != nil {
		return nil, err
	}
	return nil, checkAccepted(response.GetAcceptedClientIndexes(), clientIndex)
}

func checkAccepted(acceptedIndexes []uint32, clientIndex uint32) error {
	if !slices.Contains(acceptedIndexes, clientIndex) {
		return fmt.Errorf("accepted_client_indexes is %v, expected it to contain %d", acceptedIndexes, clientIndex)
	}
	return nil
}

// Close waits for the calls of Send in progress, and recycles the vector.
func (upload *Upload) Close() {
	upload.stopFollowing()
	upload.declaration.stopTimer()
	upload.mutex.Lock()
	defer upload.mutex.Unlock()
	if upload.vector.Bytes != nil {
		upload.attempt.getBuffers().returnVector(upload.vector)
	}
	upload.vector = secagg.Vector{}
}

// Receipt shows that a relay has added a vector to a sum of its own. It does not retain the vector.
type Receipt struct {
	attempt      *Attempt
	clientIndex  uint32
	sumID        uint64
	fallbackTime time.Time
}

// GetSumID identifies the relay's sum, which the aggregator adds whole or not at all.
func (receipt *Receipt) GetSumID() uint64 { return receipt.sumID }

// AwaitConfirmation returns nil once the vector is in the aggregator's sum. The agents of a site
// share one long poll for each of the relay's sums.
func (receipt *Receipt) AwaitConfirmation(ctx context.Context) error {
	attempt := receipt.attempt
	shared, _ := attempt.announcement.sums.LoadOrStore(receipt.sumID, &flight.Flight[[]uint32]{IsCached: true})
	acceptedIndexes, err := shared.(*flight.Flight[[]uint32]).JoinCall(ctx, receipt.waitForSum)
	if err == nil {
		err = checkAccepted(acceptedIndexes, receipt.clientIndex)
	}
	return attempt.wrapError("confirm the upload", err)
}

func (receipt *Receipt) waitForSum(ctx context.Context) (acceptedIndexes []uint32, err error) {
	attempt := receipt.attempt
	err = attempt.runDuringTenure(ctx, func(ctx context.Context) error {
		return attempt.relay.sendCall(ctx, func(ctx context.Context) error {
			response, err := attempt.relay.service.AwaitSum(ctx, &pomonav1.AwaitSumRequest{Attempt: attempt.GetID(), SumId: receipt.sumID})
			acceptedIndexes = response.GetAcceptedClientIndexes()
			return err
		})
	})
	return acceptedIndexes, err
}
