package relay

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	// A sum is forwarded once its contributors' shares reach flushShareBytes. While an earlier sum
	// is in transit it grows to maxShareBytes, which leaves room for the header's framing.
	flushShareBytes = roundwire.MaxRelayHeaderBytes / 2
	maxShareBytes   = roundwire.MaxRelayHeaderBytes * 3 / 4
	// lateReplyTimeout is how long after the upload deadline the aggregator's answer is awaited.
	lateReplyTimeout = 5 * time.Second

	// The margin before the upload deadline is marginFactor times the recent forwarding time. It is at
	// least minMargin and 1/minMarginDivisor of the upload window, and at most half of the window.
	// An agent with a secret sample sends by 0.85 of the window, so it precedes the smallest margin.
	marginFactor     = 4
	minMargin        = 500 * time.Millisecond
	minMarginDivisor = 8
	// A download of less than minDownloadSample measures latency rather than the link's rate.
	minDownloadSample = time.Second
)

var forwardRetryPolicy = transport.RetryPolicy{MaxAttemptCount: 3}

// sum is the masked vectors that one upload carries to the aggregator.
type sum struct {
	id uint64
	// openTime and lastVectorTime are when the first and the latest vector arrived.
	openTime, lastVectorTime time.Time
	// vector is the sum of exactly the contributors' vectors. Both are empty once done is closed.
	vector       secagg.Vector
	contributors []*pomonav1.Contributor
	// wholeBytes is the size of vector in 32 bits, which counts against the memory limit because any upload may widen it.
	shareBytes, wholeBytes int
	// done is closed once acceptedIndexes or err is set.
	done            chan struct{}
	acceptedIndexes []uint32
	err             error
}

// marginEstimator follows how long one study's sums take to forward. It rises at once and decays by
// a quarter with each sum, since a margin that is too short costs a hospital its round.
type marginEstimator struct {
	mutex sync.Mutex // guards the fields below
	// downloadTime is that of the latest model, which has about a sum's size, or 0. For short sums, importEstimate sets it.
	forwardTime, downloadTime time.Duration
	// acceptedTime is how long the latest accepted sum took, unless one has failed since. checkFallback may substitute forwardTime.
	acceptedTime time.Duration
	// isDownloadTimeRefuted is set from the failure of a sum that relied on downloadTime until one is accepted or a fallback fails.
	isDownloadTimeRefuted bool
	// fallbackAttempt is the latest attempt, if the estimate gave none of its sums time and none was accepted. fallbackIndexes
	// are its senders.
	fallbackAttempt *pomonav1.AttemptID
	fallbackIndexes []int
}

func (estimator *marginEstimator) recordDownload(downloadTime time.Duration) {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	if estimator.downloadTime = downloadTime; downloadTime < minDownloadSample {
		estimator.downloadTime = 0
	}
}

// importEstimate applies what source has measured on the same link, to sums of sizeRatio times its size. The expected time
// takes the role of a download's, so an accepted sum overrides it.
func (estimator *marginEstimator) importEstimate(source *marginEstimator, sizeRatio float64) {
	estimator.recordDownload(time.Duration(sizeRatio * float64(source.getForwardTime())))
	maxForwardTime := time.Duration(sizeRatio * float64(source.getMaxForwardTime()))
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	estimator.forwardTime = max(estimator.forwardTime, maxForwardTime)
}

// recordResult notes a sum that took duration, and had timeLeft at its start.
func (estimator *marginEstimator) recordResult(isAccepted bool, duration, timeLeft time.Duration) {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	if isAccepted {
		estimator.acceptedTime, estimator.isDownloadTimeRefuted = duration, false
		estimator.fallbackAttempt, estimator.fallbackIndexes = nil, nil
	} else if timeLeft >= cmp.Or(estimator.acceptedTime, estimator.downloadTime)/2 {
		estimator.acceptedTime, estimator.isDownloadTimeRefuted = 0, estimator.acceptedTime == 0
	}
}

func (estimator *marginEstimator) startFallback(id *pomonav1.AttemptID) {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	estimator.fallbackAttempt = id
}

func (estimator *marginEstimator) recordVector(id *pomonav1.AttemptID, clientIndex uint32) {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	if estimator.fallbackAttempt != nil && estimator.fallbackAttempt == id {
		estimator.fallbackIndexes = append(estimator.fallbackIndexes, int(clientIndex))
	}
}

// checkFallback replaces the estimate unless lastCommit has half of fallbackIndexes. If those clients share the relay's link,
// their direct uploads would otherwise starve each other and every later sum.
func (estimator *marginEstimator) checkFallback(lastCommit *pomonav1.CommitSummary) {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	id, clientCount, droppedIndexes := estimator.fallbackAttempt, len(estimator.fallbackIndexes), estimator.fallbackIndexes
	estimator.fallbackAttempt, estimator.fallbackIndexes = nil, nil
	if lastCommit.GetRound() == id.GetRound() && lastCommit.GetAttempt() == id.GetAttempt() {
		survivors := roundwire.PositionMask(lastCommit.GetSurvivorMask())
		droppedIndexes = slices.DeleteFunc(droppedIndexes, func(index int) bool { return index < 8*len(survivors) && survivors.HasPosition(index) })
	}
	if 2*len(droppedIndexes) > clientCount {
		estimator.acceptedTime, estimator.isDownloadTimeRefuted = 0, false
		if estimator.downloadTime == 0 {
			estimator.acceptedTime = estimator.forwardTime
		}
	}
}

func (estimator *marginEstimator) addSample(forwardTime time.Duration) {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	estimator.forwardTime = max(forwardTime, estimator.forwardTime*3/4)
}

// getForwardTime returns the time that a sum is expected to need, or 0 if sums keep failing. The clients then fall back
// early, because their own route may be faster.
func (estimator *marginEstimator) getForwardTime() time.Duration {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	if estimator.isDownloadTimeRefuted {
		return 0
	}
	return cmp.Or(estimator.acceptedTime, estimator.downloadTime)
}

// getMinForwardTime allows for an accepted sum that was slower than the link.
func (estimator *marginEstimator) getMinForwardTime() time.Duration {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	return cmp.Or(estimator.acceptedTime*3/4, estimator.downloadTime)
}

// getMaxForwardTime returns the decayed maximum of the recent sums' times, or else that of the download.
func (estimator *marginEstimator) getMaxForwardTime() time.Duration {
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	return cmp.Or(estimator.forwardTime, estimator.downloadTime)
}

func (estimator *marginEstimator) computeMargin(uploadWindow time.Duration) time.Duration {
	return min(uploadWindow/2, max(marginFactor*estimator.getMaxForwardTime(), minMargin, uploadWindow/minMarginDivisor))
}

// scheduleFlush runs at the first vector, when the model's download has ended. It requires mutex.
func (attempt *attempt) scheduleFlush(vector secagg.Vector) {
	study, modelBytes := attempt.study, attempt.model.getSizeBytes()
	study.margin.checkFallback(attempt.announcement.GetLastCommit())
	study.shortSumMargin.checkFallback(attempt.announcement.GetLastCommit())
	if int64(vector.Length)*roundwire.WordSize < modelBytes/2 {
		attempt.margin = &study.shortSumMargin
		attempt.margin.importEstimate(&study.margin, float64(len(vector.Bytes))/float64(cmp.Or(study.longSumBytes.Load(), modelBytes)))
	} else {
		study.longSumBytes.Store(int64(len(vector.Bytes)))
	}
	attempt.forwardTime = attempt.margin.getForwardTime()
	if attempt.forwardTime == 0 || attempt.margin.getMinForwardTime() >= time.Until(attempt.uploadDeadline) {
		attempt.margin.startFallback(attempt.id)
	}
	attempt.flushTime = attempt.uploadDeadline.Add(-attempt.margin.computeMargin(attempt.uploadWindow))
	attempt.flushTimer = time.AfterFunc(time.Until(attempt.flushTime), func() {
		attempt.mutex.Lock()
		defer attempt.mutex.Unlock()
		attempt.forwardIfDue()
	})
}

// stopSumming forwards the open sum, and from now on each vector as soon as possible.
func (attempt *attempt) stopSumming() {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	attempt.isSuperseded = true
	attempt.forwardIfDue()
}

func (relay *relay) serveUpload(writer http.ResponseWriter, request *http.Request) {
	roundwire.ServeUpload(writer, request, relay.buffers, relay.authorizeUpload)
}

// authorizeUpload implements roundwire.UploadAuthorizer. It makes every check that the aggregator
// would, so that one client's mistake cannot void the sum of the others.
func (relay *relay) authorizeUpload(sender identity.Principal, header *pomonav1.UploadHeader) (*roundwire.UploadTarget, error) {
	attempt, err := relay.findAttempt(header.GetAttempt())
	if err != nil {
		return nil, err
	}
	if count := len(header.GetContributors()); count != 1 {
		return nil, apierror.New(apierror.InvalidArgument, "contributors has %d elements, expected 1 from a client", count)
	}
	contributor := header.GetContributors()[0]
	member, err := attempt.findMember(sender, contributor.GetClientIndex())
	if err != nil {
		return nil, err
	}
	if len(contributor.GetSealedShares()) != member.sealedSharesSize {
		return nil, apierror.New(apierror.InvalidArgument, "sealed_shares has %d bytes, expected %d",
			len(contributor.GetSealedShares()), member.sealedSharesSize)
	}
	return &roundwire.UploadTarget{
		WordCount:     member.wordCount,
		BitWidth:      member.bitWidth,
		Lock:          member.uploadLock,
		Tracker:       attempt.uploads,
		ClientIndexes: []uint32{member.clientIndex},
		AddVector: func(vector secagg.Vector) (*pomonav1.UploadResponse, error) {
			return attempt.addVector(member, contributor.GetSealedShares(), vector)
		},
	}, nil
}

// addVector adds a member's first complete vector to the open sum. A later one is discarded, and
// gets the same sum's receipt.
func (attempt *attempt) addVector(member *member, sealedShares []byte, vector secagg.Vector) (*pomonav1.UploadResponse, error) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	now := time.Now()
	if member.sum == nil {
		open := attempt.openSum
		switch {
		case now.After(attempt.uploadDeadline):
			// The relay's deadline is later than the aggregator's, by the transit time of the admission.
			return nil, apierror.New(apierror.Stale, "uploads have closed for %s", roundwire.FormatAttemptID(attempt.id))
		case open == nil:
			wholeBytes := vector.Length * roundwire.WordSize
			if err := attempt.study.relay.reserveSumMemory(wholeBytes + len(sealedShares)); err != nil {
				return nil, err
			}
			if attempt.flushTimer == nil {
				attempt.scheduleFlush(vector)
			}
			vector.Bytes = kernel.AppendVector(nil, vector.Bytes)
			open = &sum{id: rand.Uint64(), openTime: now, vector: vector, wholeBytes: wholeBytes, done: make(chan struct{})}
			attempt.openSum, attempt.sumsByID[open.id] = open, open
		case open.shareBytes >= maxShareBytes:
			return nil, apierror.New(apierror.Overloaded, "the relay's sum has %d bytes of shares, expected less than %d",
				open.shareBytes, maxShareBytes)
		case vector.Length != open.vector.Length:
			return nil, apierror.New(apierror.Unavailable, "the client's assignment has %d words, expected the %d of the other clients",
				vector.Length, open.vector.Length)
		default:
			if err := attempt.study.relay.reserveSumMemory(len(sealedShares)); err != nil {
				return nil, err
			}
			open.vector.AddVector(vector)
		}
		open.contributors = append(open.contributors, &pomonav1.Contributor{ClientIndex: member.clientIndex, SealedShares: sealedShares})
		open.shareBytes += len(sealedShares)
		open.lastVectorTime = now
		member.sum = open
		attempt.uploads.RemoveClient(member.clientIndex)
		attempt.margin.recordVector(attempt.id, member.clientIndex)
		attempt.forwardIfDue()
	}
	return &pomonav1.UploadResponse{
		Receipt: &pomonav1.UploadReceipt{SumId: member.sum.id, FallbackTimeLeft: roundwire.ComputeTimeLeft(attempt.computeFallbackTime())},
	}, nil
}

// computeFallbackTime returns when a client whose vector arrives now uploads directly. The relay gets half of what is left of
// the margin. If the sum can still arrive, it gets at least marginFactor times forwardTime: on a slow link, the direct uploads
// would starve it, and none would arrive. It requires mutex.
func (attempt *attempt) computeFallbackTime() time.Time {
	timeLeft := min(attempt.uploadDeadline.Sub(attempt.flushTime), time.Until(attempt.uploadDeadline))
	if attempt.margin.getMinForwardTime() >= time.Until(attempt.uploadDeadline) {
		return attempt.uploadDeadline.Add(-timeLeft / 2)
	}
	return attempt.uploadDeadline.Add(-max(0, min(timeLeft/2, timeLeft-marginFactor*attempt.forwardTime)))
}

// reserveSumMemory counts byteCount against the relay's limit until forwardSum has ended. Its error sends a client to the
// aggregator.
func (relay *relay) reserveSumMemory(byteCount int) error {
	if !relay.sumMemory.TryAcquire(int64(byteCount)) {
		return apierror.New(apierror.Overloaded, "%d more bytes of sums exceed a quarter of the relay's memory limit", byteCount)
	}
	return nil
}

// forwardIfDue requires mutex.
func (attempt *attempt) forwardIfDue() {
	open := attempt.openSum
	if open == nil || attempt.isForwarding {
		return
	}
	expectedCount, overdueCount := attempt.uploads.CountClients()
	// An overdue client may still upload, so this sum must have arrived by flushTime, when that client's would leave.
	hasTimeForTwoSums := time.Until(attempt.flushTime) >= attempt.margin.getMaxForwardTime()
	isComplete := expectedCount == 0 && attempt.joiningCount == 0 && (overdueCount == 0 || hasTimeForTwoSums)
	if !isComplete && !attempt.isSuperseded && open.shareBytes < flushShareBytes {
		if time.Now().Before(attempt.flushTime) {
			return
		}
		if delay := attempt.computeForwardDelay(open, expectedCount > 0); delay > 0 {
			attempt.flushTimer.Reset(delay)
			return
		}
	}
	attempt.openSum, attempt.isForwarding = nil, true
	go attempt.forwardSum(open, attempt.uploadDeadline)
}

// computeForwardDelay returns how long an incomplete sum still takes vectors after flushTime. If no later sum could arrive by
// the deadline, it keeps half of its slack against a slower link. It keeps at most two fifths of forwardTime if a client is not
// yet overdue, and a quarter while vectors keep arriving. It requires mutex.
func (attempt *attempt) computeForwardDelay(open *sum, isClientExpected bool) time.Duration {
	if time.Until(attempt.uploadDeadline) >= attempt.forwardTime*5/2 {
		return 0
	}
	slack := min(attempt.uploadDeadline.Sub(open.openTime), attempt.uploadDeadline.Sub(attempt.flushTime)) - attempt.forwardTime
	keptSlack := max(0, slack/2)
	if isClientExpected {
		keptSlack = min(keptSlack, attempt.forwardTime*2/5)
	}
	slackLeft := time.Until(attempt.uploadDeadline) - attempt.forwardTime
	arrivalDelay := min(time.Until(open.lastVectorTime.Add(attempt.forwardTime/2)), slackLeft-attempt.forwardTime/4)
	// forwardTime may be too high, so a sum without slack still waits briefly for clients that finish together.
	minOpenDuration := min(attempt.forwardTime, attempt.uploadDeadline.Sub(open.openTime)) / 16
	return max(slackLeft-keptSlack, arrivalDelay, minOpenDuration-time.Since(open.openTime))
}

// forwardSum uploads a closed sum. A retry is safe, because the aggregator discards a sum that
// repeats any contributor.
func (attempt *attempt) forwardSum(closed *sum, uploadDeadline time.Time) {
	relay, startTime := attempt.study.relay, time.Now()
	ctx, cancel := context.WithDeadline(relay.lifetime, uploadDeadline.Add(lateReplyTimeout))
	defer cancel()
	response, err := transport.RetryValue(ctx, forwardRetryPolicy, func(ctx context.Context) (*pomonav1.UploadResponse, error) {
		request, err := roundwire.NewUploadRequest(ctx, attempt.holder.address,
			&pomonav1.UploadHeader{Attempt: attempt.id, Contributors: closed.contributors}, closed.vector)
		if err != nil {
			return nil, err
		}
		return roundwire.SendUpload(relay.vectors, request)
	})
	duration := time.Since(startTime)
	// Time after the deadline may be spent behind the clients' direct uploads.
	attempt.margin.addSample(min(duration, uploadDeadline.Sub(startTime)))
	// A sum without an estimate refutes none. Its failure may come after the next attempt's checkFallback.
	if response.GetAdded() || attempt.forwardTime > 0 {
		attempt.margin.recordResult(response.GetAdded(), duration, uploadDeadline.Sub(startTime))
	}
	attributes := []any{
		"study",
		attempt.study.name,
		"round",
		attempt.id.GetRound(),
		"attempt",
		attempt.id.GetAttempt(),
		"client_count",
		len(closed.contributors),
		"duration",
		duration,
	}
	if err == nil {
		slog.Info(
			"sum forwarded",
			append(attributes, "accepted_count", len(response.GetAcceptedClientIndexes()), "time_left", time.Until(uploadDeadline))...)
	} else {
		slog.Warn("sum was not accepted", append(attributes, "error", err)...)
		// Only the end of the attempt also rules out the clients' direct uploads.
		if apierror.GetReason(err) != apierror.Stale {
			err = apierror.New(apierror.Unavailable, "forward the sum: %v", err)
		}
	}

	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	relay.sumMemory.Release(int64(closed.wholeBytes + closed.shareBytes))
	closed.vector, closed.contributors = secagg.Vector{}, nil
	closed.acceptedIndexes, closed.err = response.GetAcceptedClientIndexes(), err
	close(closed.done)
	attempt.isForwarding = false
	attempt.forwardIfDue()
}

// AwaitSum implements pomonav1connect.RelayServiceHandler.
func (relay *relay) AwaitSum(ctx context.Context, request *pomonav1.AwaitSumRequest) (*pomonav1.AwaitSumResponse, error) {
	attempt, err := relay.findAttempt(request.GetAttempt())
	if err != nil {
		return nil, err
	}
	attempt.mutex.Lock()
	awaited := attempt.sumsByID[request.GetSumId()]
	attempt.mutex.Unlock()
	if awaited == nil {
		return nil, apierror.New(apierror.Unavailable, "sum_id is %d, which the relay does not know in %s",
			request.GetSumId(), roundwire.FormatAttemptID(attempt.id))
	}
	select {
	case <-awaited.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if awaited.err != nil {
		return nil, awaited.err
	}
	return &pomonav1.AwaitSumResponse{AcceptedClientIndexes: awaited.acceptedIndexes}, nil
}
