// Package enrollment caches which patient indexes exist, and which of them each
// hospital enrolled.
//
// Enrollment only grows, so a cached member needs no confirmation. A miss is
// checked against a fetch that starts after the miss. If that fetch fails, the
// shard is marked down: its misses are reported as unconfirmed without waiting,
// until a background fetch succeeds.
package enrollment

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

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
	// roundWaitTimeout bounds the wait of VerifyIndexes, whose omitted patients only sit one round out.
	roundWaitTimeout = time.Second
	// minFetchInterval separates the starts of two fetches of one set.
	minFetchInterval      = 20 * time.Millisecond
	parallelPrefetchCount = 32
)

// FetchFunc is LedgerService.GetEnrollment.
type FetchFunc func(context.Context, *pomonav1.GetEnrollmentRequest) (*pomonav1.GetEnrollmentResponse, error)

// Cache is safe for concurrent use. It keeps one entry for each hospital that it
// is asked about, so callers pass only authenticated names. The empty hospital
// selects every patient.
type Cache struct {
	ctx   context.Context
	fetch FetchFunc
	// isShardDown has one element for each shard.
	isShardDown   []atomic.Bool
	isPrefetching atomic.Bool
	// entriesByHospital maps a hospital's name to its *hospitalEntries.
	entriesByHospital sync.Map
}

type hospitalEntries struct {
	byShard []entry
	// isUsed is set by each use, and cleared by EvictUnused.
	isUsed atomic.Bool
}

// entry holds one hospital's patients on one shard.
type entry struct {
	members atomic.Pointer[snapshot]

	mutex sync.Mutex // guards pending and isFetching
	// pending is the next fetch. It has not started, so a miss may share it.
	pending    *refresh
	isFetching bool
}

type refresh struct {
	done chan struct{}
	// err is written before done is closed.
	err error
}

// waitForResult prefers the result to the end of ctx.
func (refresh *refresh) waitForResult(ctx context.Context) error {
	select {
	case <-refresh.done:
	case <-ctx.Done():
	}
	select {
	case <-refresh.done:
		return refresh.err
	default:
		return apierror.New(apierror.Unavailable, "the shard did not answer in time")
	}
}

// NewCache returns an empty cache, whose fetches end with ctx.
func NewCache(ctx context.Context, shardCount int, fetch FetchFunc) *Cache {
	return &Cache{ctx: ctx, fetch: fetch, isShardDown: make([]atomic.Bool, shardCount)}
}

// Prefetch fetches each of the hospitals' sets that has no cached member, and returns when done.
// It skips the rest of a shard after an error, and returns at once if another Prefetch is running.
//
// Without it, a first round fetches every set within its join window. With 600 hospitals and 48
// shards those fetches time out, and their patients sit the round out.
func (cache *Cache) Prefetch(hospitals []string) {
	if !cache.isPrefetching.CompareAndSwap(false, true) {
		return
	}
	defer cache.isPrefetching.Store(false)
	cache.fetchMissing(hospitals)
}

// RetainHospital counts as a use of hospital's sets. If they are not cached, it fetches them in the background.
func (cache *Cache) RetainHospital(hospital string) {
	if _, wasCached := cache.useEntries(hospital); !wasCached {
		go cache.fetchMissing([]string{hospital})
	}
}

// EvictUnused removes the sets of each hospital that has had no use since the previous call.
func (cache *Cache) EvictUnused() {
	for hospital, entries := range cache.entriesByHospital.Range {
		if !entries.(*hospitalEntries).isUsed.Swap(false) {
			cache.entriesByHospital.Delete(hospital)
		}
	}
}

// IsEmpty reports whether no hospital is cached.
func (cache *Cache) IsEmpty() bool {
	for range cache.entriesByHospital.Range {
		return false
	}
	return true
}

func (cache *Cache) fetchMissing(hospitals []string) {
	var shards errgroup.Group
	shards.SetLimit(parallelPrefetchCount)
	for shard := range uint32(len(cache.isShardDown)) {
		shards.Go(func() (err error) {
			for index := 0; err == nil && index < len(hospitals); index++ {
				if entry := &cache.getEntries(hospitals[index])[shard]; entry.members.Load().countMembers() == 0 {
					ctx, cancel := context.WithTimeout(cache.ctx, probeTimeout)
					err = cache.fetchEntry(ctx, hospitals[index], shard, entry)
					cancel()
				}
			}
			return err
		})
	}
	_ = shards.Wait() // A miss fetches whatever is still missing.
}

// VerifyIndexes returns the members of indexes that hospital is known to have
// enrolled, in their order; the result is indexes itself if that is all of them.
// It omits a patient only if the patient's shard is unreachable. An index that
// hospital did not enroll is an error with reason [apierror.UnknownPatient].
func (cache *Cache) VerifyIndexes(ctx context.Context, hospital string, indexes []patient.Index) ([]patient.Index, error) {
	entries := cache.getEntries(hospital)
	misses := findMisses(entries, indexes)
	if len(misses) == 0 {
		return indexes, nil
	}
	unavailableShards, err := cache.resolveMisses(ctx, hospital, entries, misses, roundWaitTimeout)
	if err != nil {
		return nil, err
	}
	if len(unavailableShards) == 0 {
		return indexes, nil
	}
	return slices.DeleteFunc(slices.Clone(indexes), func(index patient.Index) bool {
		return !entries[patient.GetShard(index)].members.Load().containsIndex(index)
	}), nil
}

// VerifySet is like [Cache.VerifyIndexes], but returns the unreachable shards on
// which set has unconfirmed members.
func (cache *Cache) VerifySet(ctx context.Context, hospital string, set *patient.Set) (unavailableShards []uint32, err error) {
	entries := cache.getEntries(hospital)
	var misses []patient.Index
	for shard, members := range patient.SplitSet(set) {
		if int(shard) < len(entries) {
			if cached := entries[shard].members.Load(); cached != nil {
				members.AndNot(cached.set)
			}
		}
		if !members.IsEmpty() {
			misses = append(misses, members.Minimum())
		}
	}
	if len(misses) == 0 {
		return nil, nil
	}
	if unavailableShards, err = cache.resolveMisses(ctx, hospital, entries, misses, 2*fetchTimeout); err != nil {
		return nil, err
	}
	// Each miss stood for its whole shard.
	for _, miss := range misses {
		if shard := patient.GetShard(miss); !slices.Contains(unavailableShards, shard) {
			unknown := patient.SelectShard(set, shard)
			if unknown.AndNot(entries[shard].members.Load().set); !unknown.IsEmpty() {
				return nil, newUnknownPatientError(hospital, unknown.Minimum())
			}
		}
	}
	return unavailableShards, nil
}

func (cache *Cache) getEntries(hospital string) []entry {
	entries, _ := cache.useEntries(hospital)
	return entries
}

func (cache *Cache) useEntries(hospital string) (byShard []entry, wasCached bool) {
	stored, wasCached := cache.entriesByHospital.Load(hospital)
	if !wasCached {
		added := &hospitalEntries{byShard: make([]entry, len(cache.isShardDown))}
		stored, wasCached = cache.entriesByHospital.LoadOrStore(hospital, added)
	}
	entries := stored.(*hospitalEntries)
	if !entries.isUsed.Load() {
		entries.isUsed.Store(true)
	}
	return entries.byShard, wasCached
}

// findMisses returns the members of indexes that are not cached.
func findMisses(entries []entry, indexes []patient.Index) (misses []patient.Index) {
	for len(indexes) > 0 {
		shard, runLength := patient.GetShard(indexes[0]), 1
		for runLength < len(indexes) && patient.GetShard(indexes[runLength]) == shard {
			runLength++
		}
		var members *snapshot
		if int(shard) < len(entries) {
			members = entries[shard].members.Load()
		}
		misses, indexes = members.appendMisses(misses, indexes[:runLength]), indexes[runLength:]
	}
	return misses
}

// resolveMisses refreshes the shards of misses in parallel, and fails if a
// refreshed shard still lacks one of them. A refresh may first wait for the
// previous one. A shard that is not refreshed within timeout is unavailable.
func (cache *Cache) resolveMisses(
	ctx context.Context, hospital string, entries []entry, misses []patient.Index, timeout time.Duration,
) (unavailableShards []uint32, err error) {
	refreshes := make([]*refresh, len(entries))
	var isUnavailable [patient.MaxShardCount]bool
	for _, index := range misses {
		switch shard := patient.GetShard(index); {
		case int(shard) >= len(entries):
			return nil, newUnknownPatientError(hospital, index)
		case refreshes[shard] != nil || isUnavailable[shard]:
		case cache.isShardDown[shard].Load():
			isUnavailable[shard] = true
		default:
			refreshes[shard] = cache.requestRefresh(hospital, shard, &entries[shard])
		}
	}
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for shard, refresh := range refreshes {
		if refresh != nil {
			err := refresh.waitForResult(waitCtx)
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			if isUnavailable[shard] = apierror.IsRetryable(err); err != nil && !isUnavailable[shard] {
				return nil, err
			}
		}
		if isUnavailable[shard] {
			unavailableShards = append(unavailableShards, uint32(shard))
		}
	}
	for _, index := range findMisses(entries, misses) {
		if !isUnavailable[patient.GetShard(index)] {
			return nil, newUnknownPatientError(hospital, index)
		}
	}
	return unavailableShards, nil
}

func newUnknownPatientError(hospital string, index patient.Index) error {
	if hospital == "" {
		return apierror.New(apierror.UnknownPatient, "patient index %d is not enrolled", index)
	}
	return apierror.New(apierror.UnknownPatient, "patient index %d is not enrolled by hospital %q", index, hospital)
}

// requestRefresh returns a refresh that starts after the call.
func (cache *Cache) requestRefresh(hospital string, shard uint32, entry *entry) *refresh {
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if entry.pending == nil {
		entry.pending = &refresh{done: make(chan struct{})}
	}
	if !entry.isFetching {
		entry.isFetching = true
		go cache.runRefreshes(hospital, shard, entry)
	}
	return entry.pending
}

func (cache *Cache) runRefreshes(hospital string, shard uint32, entry *entry) {
	for {
		entry.mutex.Lock()
		current := entry.pending
		entry.pending, entry.isFetching = nil, current != nil
		entry.mutex.Unlock()
		if current == nil {
			return
		}
		startTime := time.Now()
		current.err = cache.refreshUnlessDown(hospital, shard, entry)
		close(current.done)
		time.Sleep(minFetchInterval - time.Since(startTime))
	}
}

func (cache *Cache) refreshUnlessDown(hospital string, shard uint32, entry *entry) error {
	isDown := &cache.isShardDown[shard]
	if isDown.Load() {
		return apierror.New(apierror.Unavailable, "shard %d is unreachable", shard)
	}
	ctx, cancel := context.WithTimeout(cache.ctx, fetchTimeout)
	defer cancel()
	err := cache.fetchEntry(ctx, hospital, shard, entry)
	if apierror.IsRetryable(err) && isDown.CompareAndSwap(false, true) {
		go func() {
			defer isDown.Store(false)
			// Any other error reaches the caller of the next refresh.
			_ = transport.Retry(cache.ctx, transport.RetryPolicy{AttemptTimeout: probeTimeout}, func(ctx context.Context) error {
				return cache.fetchEntry(ctx, hospital, shard, entry)
			})
		}()
	}
	return err
}

func (cache *Cache) fetchEntry(ctx context.Context, hospital string, shard uint32, entry *entry) error {
	knownCount := entry.members.Load().countMembers()
	response, err := cache.fetch(ctx, &pomonav1.GetEnrollmentRequest{Shard: shard, Hospital: hospital, KnownPatientCount: knownCount})
	if err != nil {
		return err
	}
	set, err := patient.DecodeSet(response.GetPatientSet())
	if err != nil {
		return fmt.Errorf("enrollment of shard %d: %w", shard, err)
	}
	fetched := newSnapshot(set)
	for {
		cached := entry.members.Load()
		if (cached != nil && cached.countMembers() >= fetched.countMembers()) || entry.members.CompareAndSwap(cached, fetched) {
			return nil
		}
	}
}
