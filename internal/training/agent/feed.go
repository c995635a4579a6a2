package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/locator"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/flight"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// pollTimeout exceeds the 60 s for which an aggregator holds AwaitAttempt.
const pollTimeout = 70 * time.Second

var (
	// ErrStudyEnded means that the study is complete or stopped.
	ErrStudyEnded = errors.New("study has ended")

	errLeaseMoved = apierror.New(apierror.Stale, "the attempt's aggregator no longer holds the study's lease")
	// errNotServed means that the study is paused or has no lease holder.
	errNotServed = apierror.New(apierror.Unavailable, "no aggregator runs the study")
)

// feed follows one study for one site: its lease holder and its latest announcement. It polls for
// attempts only while an agent waits for it.
type feed struct {
	site    *site
	spec    *studyspec.Spec
	study   secagg.Study
	encoder *evaluation.Encoder
	polls   flight.Flight[struct{}]
	// cacheEntry is the feed's value in site.feeds.
	cacheEntry any
	// studyCount is the number of Studies that are not closed.
	studyCount atomic.Int64

	mutex  sync.Mutex // guards the fields below
	holder *leaseHolder
	// needsLookup is set once a call to holder has failed.
	needsLookup bool
	latest      *announcement
	// download is of the latest version that this site has requested.
	download *modelDownload
	// lastFile is that of the latest download that has finished. The next one needs only a step from it.
	lastFile atomic.Pointer[roundwire.ModelFile]
	// cancelPrefetch is set once a prefetch has started.
	cancelPrefetch context.CancelFunc
	// stopWatch is set while pendingCallCount is positive.
	pendingCallCount int
	stopWatch        func()
}

// leaseHolder is an aggregator that the ledger named.
type leaseHolder struct {
	// address is empty while no aggregator holds the lease.
	address string
	// tenure is canceled once the ledger names another address.
	tenure    context.Context
	endTenure context.CancelFunc
	// failureCount counts the consecutive polls that have not reached address.
	failureCount atomic.Int32
	// lastPollTime is when the latest poll ended, or before the first when the ledger named address.
	lastPollTime atomic.Pointer[time.Time]
}

// mayBeSilent reports whether the latest poll has failed, or is too old to show that the holder still answers.
func (holder *leaseHolder) mayBeSilent() bool {
	return holder.failureCount.Load() > 0 || time.Since(*holder.lastPollTime.Load()) > watchFailureTimeout
}

// announcement is one attempt, with the results that a site's agents share.
type announcement struct {
	*pomonav1.AttemptAnnouncement
	holder *leaseHolder
	// lifetime ends with holder's tenure, or once a later attempt is announced.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// relay delivered the announcement, and is nil if the aggregator did.
	relay *relaySession
	// sums maps an UploadReceipt's sum_id to the *flight.Flight[[]uint32] of its accepted clients.
	sums                         sync.Map
	modelHash                    secagg.Hash
	joinDeadline, uploadDeadline time.Time
	download                     flight.Flight[*verifiedModel]
	codec                        atomic.Pointer[seededCodec]
}

type seededCodec struct {
	seed  [quantization.SeedSize]byte
	codec *quantization.Codec
}

func newFeed(site *site, name string, record *pomonav1.Study) (*feed, error) {
	spec, err := studyspec.Parse(record.GetSpec())
	if err != nil {
		return nil, err
	}
	study := secagg.NewStudy(spec, 1)
	if study.Name != name {
		return nil, fmt.Errorf("the ledger's specification has name %q, expected %q", study.Name, name)
	}
	feed := &feed{site: site, spec: spec, study: study, encoder: evaluation.NewEncoder(spec.StudySpec)}
	feed.setHolder(locator.NewLocation(record, nil))
	return feed, nil
}

// evictFromCaches lets the feed and its model be freed with the last Study, and makes the next OpenStudy read the ledger.
func (feed *feed) evictFromCaches() {
	feed.site.feeds.CompareAndDelete(feed.study.Name, feed.cacheEntry)
	feed.site.shared.models.Delete(feed.spec.Hash)
}

// releaseStudy evicts the feed once no Study is open. A Study that opens meanwhile still works, with a feed of its own.
func (feed *feed) releaseStudy() {
	if feed.studyCount.Add(-1) > 0 {
		return
	}
	feed.evictFromCaches()
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if feed.cancelPrefetch != nil {
		feed.cancelPrefetch()
	}
}

func (feed *feed) getLatest() *announcement {
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	return feed.latest
}

// addPendingCalls counts the calls to the lease holder, and the updates that will make one. While some have been pending for
// leaseWatchDelay, one goroutine follows the lease for all of them.
func (feed *feed) addPendingCalls(delta int) {
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	feed.pendingCallCount += delta
	if feed.pendingCallCount == 0 {
		feed.stopWatch()
		feed.stopWatch = nil
	} else if feed.stopWatch == nil {
		ctx, cancel := context.WithCancel(context.Background())
		timer := time.AfterFunc(feed.getWatchDelay(), func() {
			for feed.waitForChange(ctx, feed.getLatest()) == nil {
			}
		})
		feed.stopWatch = func() {
			timer.Stop()
			cancel()
		}
	}
}

func (feed *feed) getWatchDelay() time.Duration {
	return min(leaseWatchDelay, feed.spec.GetJoinTimeout().AsDuration()/4)
}

// waitForChange blocks until the latest announcement is no longer known, or one long poll has ended.
// Meanwhile it follows the lease from one aggregator to the next.
func (feed *feed) waitForChange(ctx context.Context, known *announcement) error {
	_, err := feed.polls.JoinCall(ctx, func(ctx context.Context) (struct{}, error) {
		policy := transport.RetryPolicy{
			InitialDelay:   50 * time.Millisecond,
			AttemptTimeout: pollTimeout,
			IsRetryable: func(err error) bool {
				return apierror.IsRetryable(err) || apierror.GetReason(err) == apierror.NotLeaseHolder
			},
		}
		return struct{}{}, transport.Retry(ctx, policy, func(ctx context.Context) error { return feed.pollHolder(ctx, known) })
	})
	if errors.Is(err, ErrStudyEnded) {
		feed.evictFromCaches()
	}
	return err
}

func (feed *feed) pollHolder(ctx context.Context, known *announcement) error {
	if feed.getLatest() != known {
		return nil
	}
	holder, err := feed.findHolder(ctx)
	if err != nil {
		return err
	}
	request := &pomonav1.AwaitAttemptRequest{Study: feed.study.Name}
	if known != nil {
		request.After = known.GetAttempt()
	}
	response, relay, err := feed.sendPoll(ctx, holder, request)
	if err != nil && holder.tenure.Err() != nil && ctx.Err() == nil {
		return feed.pollHolder(ctx, known)
	}
	if err == nil && response.GetAnnouncement() != nil {
		return feed.addAnnouncement(response.GetAnnouncement(), holder, relay)
	}
	if err == nil {
		err = checkStudyState(response.GetStudyState())
	}
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		feed.mutex.Lock()
		feed.needsLookup = true
		feed.mutex.Unlock()
	}
	return err
}

// sendPoll makes one long poll, which ends with holder's tenure, and also returns the relay that answered it, if any.
func (feed *feed) sendPoll(
	ctx context.Context, holder *leaseHolder, request *pomonav1.AwaitAttemptRequest,
) (response *pomonav1.AwaitAttemptResponse, relay *relaySession, err error) {
	if holder.failureCount.Load() >= breakerFailureCount {
		if err := feed.site.getBreaker(holder.address).admitPoll(ctx); err != nil {
			return nil, nil, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(holder.tenure, cancel)()
	if holder.mayBeSilent() {
		defer feed.startLookups(ctx)()
	}
	defer func() {
		holder.lastPollTime.Store(new(time.Now()))
		if err == nil || apierror.GetDetail(err) != nil {
			holder.failureCount.Store(0)
		} else if ctx.Err() == nil {
			holder.failureCount.Add(1)
			feed.site.getBreaker(holder.address).recordFailure()
		}
	}()
	if relay = feed.site.relays.selectRelay(ctx, feed.study.Name); relay != nil {
		request.AggregatorAddress = holder.address
		err = relay.sendCall(ctx, func(ctx context.Context) (err error) {
			ctx, service := feed.site.relays.watch.bindService(ctx, relay.address)
			response, err = service.AwaitAttempt(ctx, request)
			return err
		})
		if !needsFallback(ctx, err) {
			return response, relay, err
		}
		defer feed.startLookups(ctx)()
	}
	ctx, service := feed.site.watch.bindService(ctx, holder.address)
	response, err = service.AwaitAttempt(ctx, request)
	return response, nil, err
}

// startLookups follows the lease beside a poll, for as long as a poll of a silent holder takes to fail. A hospital that looked up
// the successor only between polls would find it up to that much later than others, and miss the retry's join window.
func (feed *feed) startLookups(ctx context.Context) (stopLookups func()) {
	ctx, cancel := context.WithTimeout(ctx, watchFailureTimeout)
	var lookups sync.WaitGroup
	lookups.Go(func() {
		// A poll at the start of a slot has its answer by then, and costs the ledger nothing.
		_ = transport.Sleep(ctx, locateInterval)
		for ctx.Err() == nil {
			if location, err := feed.site.locateStudy(ctx, feed.study.Name); err == nil {
				feed.setHolder(location)
			}
		}
	})
	return func() {
		cancel()
		lookups.Wait()
	}
}

func (feed *feed) findHolder(ctx context.Context) (*leaseHolder, error) {
	feed.mutex.Lock()
	holder, needsLookup := feed.holder, feed.needsLookup
	feed.mutex.Unlock()
	if !needsLookup {
		return holder, nil
	}
	location, err := feed.site.locateStudy(ctx, feed.study.Name)
	if err != nil {
		return nil, err
	}
	holder = feed.setHolder(location)
	return holder, checkServed(location)
}

func (feed *feed) setHolder(location *pomonav1.StudyLocation) *leaseHolder {
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if address := location.GetAggregatorAddress(); feed.holder == nil || feed.holder.address != address {
		// A study that is no longer running loses its holder in an orderly way: the
		// replies to its last uploads may still be in transit.
		if feed.holder != nil && location.GetState() == pomonav1.StudyState_STUDY_STATE_RUNNING {
			feed.holder.endTenure()
		} else if feed.holder != nil {
			time.AfterFunc(lateCallTimeout, feed.holder.endTenure)
		}
		feed.holder = &leaseHolder{address: address}
		feed.holder.lastPollTime.Store(new(time.Now()))
		feed.holder.tenure, feed.holder.endTenure = context.WithCancel(context.Background())
	}
	feed.needsLookup = checkServed(location) != nil
	return feed.holder
}

func checkServed(location *pomonav1.StudyLocation) error {
	err := checkStudyState(location.GetState())
	if err == nil && location.GetAggregatorAddress() == "" {
		return errNotServed
	}
	return err
}

func checkStudyState(state pomonav1.StudyState) error {
	switch state {
	case pomonav1.StudyState_STUDY_STATE_COMPLETE, pomonav1.StudyState_STUDY_STATE_STOPPED:
		return ErrStudyEnded
	case pomonav1.StudyState_STUDY_STATE_PAUSED:
		return errNotServed
	default:
		return nil
	}
}

func (feed *feed) addAnnouncement(message *pomonav1.AttemptAnnouncement, holder *leaseHolder, relay *relaySession) error {
	id, version := message.GetAttempt(), message.GetModel()
	if id.GetStudy() != feed.study.Name || id.GetRound() == 0 {
		return fmt.Errorf("announced attempt is round %d of study %q, expected a round of %q",
			id.GetRound(), id.GetStudy(), feed.study.Name)
	}
	if id.GetRound() > feed.spec.GetRoundCount() {
		return fmt.Errorf("announced round is %d, expected at most the approved round_count %d", id.GetRound(), feed.spec.GetRoundCount())
	}
	if len(version.GetSha256()) != sha256.Size {
		return fmt.Errorf("announced model has a hash of %d bytes, expected %d", len(version.GetSha256()), sha256.Size)
	}
	feed.site.probeAggregators(message)
	now := time.Now()
	added := &announcement{
		AttemptAnnouncement: message,
		holder:              holder,
		relay:               relay,
		modelHash:           secagg.Hash(version.GetSha256()),
		joinDeadline:        now.Add(message.GetJoinTimeLeft().AsDuration()),
		uploadDeadline:      now.Add(message.GetUploadTimeLeft().AsDuration()),
		download:            flight.Flight[*verifiedModel]{IsCached: true},
	}
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if feed.latest == nil || roundwire.CompareAttempts(id, feed.latest.GetAttempt()) > 0 {
		if feed.latest != nil {
			feed.latest.endLifetime()
		}
		added.lifetime, added.endLifetime = context.WithCancel(holder.tenure)
		feed.latest = added
	}
	return nil
}

// getCodec returns the codec of context. The seed is a hash of the whole context, so an agent that
// was shown another context than its peers gets another codec.
func (announcement *announcement) getCodec(context *secagg.Context) *quantization.Codec {
	seed := context.DeriveRotationSeed()
	cached := announcement.codec.Load()
	if cached == nil || cached.seed != seed {
		cached = &seededCodec{seed, quantization.NewCodec(context.Parameters, seed)}
		announcement.codec.Store(cached)
	}
	return cached.codec
}
