package enrollment

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	// fetchTimeout bounds a fetch that a caller waits for, and covers an election.
	// probeTimeout bounds one for a shard that is marked down.
	fetchTimeout = 3 * time.Second
	probeTimeout = 5 * time.Second
	// minFetchInterval separates the starts of two fetches from one shard, unless the first has left hospitals unanswered.
	minFetchInterval = 20 * time.Millisecond
	// MaxFurtherHospitalCount bounds GetEnrollmentRequest.further_hospitals.
	MaxFurtherHospitalCount = 255
)

// entry holds one hospital's patients on one shard.
type entry struct {
	hospital string
	members  atomic.Pointer[patient.PackedSet]
	// pending is the next refresh. Its fetch has not started, so a miss may share it. The fetcher's mutex guards it.
	pending *refresh
}

func (entry *entry) getMembers() patient.PackedSet {
	if members := entry.members.Load(); members != nil {
		return *members
	}
	return patient.PackedSet{}
}

// storeMembers ignores a set that is no larger than the cached one, such as the empty answer for an unchanged set.
func (entry *entry) storeMembers(encoded []byte) error {
	members, err := patient.ParsePackedSet(encoded)
	if err == nil && members.CountMembers() > entry.getMembers().CountMembers() {
		entry.members.Store(&members)
	}
	return err
}

type refresh struct {
	entry *entry
	// isAwaited is false for a prefetch. The fetcher's mutex guards it.
	isAwaited bool
	done      chan struct{}
	// err is written before done is closed.
	err error
}

// shardFetcher refreshes the entries of one shard. It has one fetch in flight, for all hospitals that are waiting, so
// the calls of a cold start follow the size of the sets and not the number of hospitals.
type shardFetcher struct {
	ctx   context.Context
	fetch FetchFunc
	shard uint32

	mutex      sync.Mutex // guards the fields below
	queue      []*refresh
	isFetching bool
	// outage is closed while the shard is marked down.
	outage chan struct{}
}

func (fetcher *shardFetcher) requestPrefetch(entries []*entry) {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	for _, entry := range entries {
		fetcher.enqueueRefresh(entry)
	}
}

// requestRefresh returns the wait for a refresh that starts after the call. Its error is retryable if the shard is
// marked down, or its context ends first.
func (fetcher *shardFetcher) requestRefresh(entry *entry) (waitForRefresh func(context.Context) error) {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	requested, outage := fetcher.enqueueRefresh(entry), fetcher.outage
	requested.isAwaited = true
	return func(ctx context.Context) error {
		select {
		case <-requested.done:
		case <-outage:
		case <-ctx.Done():
		}
		select {
		case <-requested.done:
			return requested.err
		default:
			return apierror.New(apierror.Unavailable, "shard %d did not answer in time", fetcher.shard)
		}
	}
}

// enqueueRefresh requires mutex.
func (fetcher *shardFetcher) enqueueRefresh(entry *entry) *refresh {
	if entry.pending == nil {
		entry.pending = &refresh{entry: entry, done: make(chan struct{})}
		fetcher.queue = append(fetcher.queue, entry.pending)
	}
	if !fetcher.isFetching {
		fetcher.isFetching = true
		go fetcher.runFetches()
	}
	return entry.pending
}

// takeBatch returns the refreshes of the next fetch, the awaited ones first. unanswered is the rest of the previous batch.
func (fetcher *shardFetcher) takeBatch(unanswered []*refresh) []*refresh {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	var awaited, others []*refresh
	for _, queued := range slices.Concat(unanswered, fetcher.queue) {
		if queued.isAwaited {
			awaited = append(awaited, queued)
		} else {
			others = append(others, queued)
		}
	}
	queue := append(awaited, others...)
	batch := queue[:min(len(queue), 1+MaxFurtherHospitalCount)]
	for _, taken := range batch {
		if taken.entry.pending == taken {
			taken.entry.pending = nil
		}
	}
	fetcher.queue, fetcher.isFetching = queue[len(batch):], len(batch) > 0
	return batch
}

func (fetcher *shardFetcher) runFetches() {
	for batch := fetcher.takeBatch(nil); len(batch) > 0; batch = fetcher.takeBatch(batch) {
		startTime := time.Now()
		response, err := fetcher.fetchUntilAnswered(batch)
		// Only the first hospital's name can be refused, so the others do not share its error.
		sets := append([][]byte{response.GetPatientSet()}, response.GetFurtherPatientSets()...)
		for _, encoded := range sets[:min(len(sets), len(batch))] {
			answered := batch[0]
			if answered.err = err; err == nil {
				if err := answered.entry.storeMembers(encoded); err != nil {
					answered.err = fmt.Errorf("enrollment of shard %d: %w", fetcher.shard, err)
				}
			}
			close(answered.done)
			batch = batch[1:]
		}
		if len(batch) == 0 {
			time.Sleep(minFetchInterval - time.Since(startTime))
		}
	}
}

// fetchUntilAnswered marks the shard down from a first retryable error until it returns.
func (fetcher *shardFetcher) fetchUntilAnswered(batch []*refresh) (*pomonav1.GetEnrollmentResponse, error) {
	known := make([]*pomonav1.KnownEnrollment, len(batch))
	for position, requested := range batch {
		known[position] = &pomonav1.KnownEnrollment{Hospital: requested.entry.hospital, PatientCount: requested.entry.getMembers().CountMembers()}
	}
	fetch := func(ctx context.Context) (*pomonav1.GetEnrollmentResponse, error) {
		return fetcher.fetch(ctx, &pomonav1.GetEnrollmentRequest{
			Shard: fetcher.shard, Hospital: known[0].Hospital, KnownPatientCount: known[0].PatientCount, FurtherHospitals: known[1:],
		})
	}
	ctx, cancel := context.WithTimeout(fetcher.ctx, fetchTimeout)
	defer cancel()
	if response, err := fetch(ctx); !apierror.IsRetryable(err) {
		return response, err
	}
	// Only this goroutine assigns outage.
	close(fetcher.outage)
	defer func() {
		fetcher.mutex.Lock()
		defer fetcher.mutex.Unlock()
		fetcher.outage = make(chan struct{})
	}()
	return transport.RetryValue(fetcher.ctx, transport.RetryPolicy{AttemptTimeout: probeTimeout}, fetch)
}
