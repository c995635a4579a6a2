// Package enrollment caches which patient indexes exist, and which of them each
// hospital enrolled.
//
// Enrollment only grows, so a cached member needs no confirmation. A miss is
// checked against a fetch that starts after the miss. If that fetch fails, the
// shard is marked down: its misses are reported as unconfirmed without waiting,
// until a background fetch succeeds.
//
// A set stays in the compressed form in which the ledger sends it. That takes about 2 bytes for each of a hospital's
// patients, and less if it enrolled them in bulk, whatever the number of other patients.
package enrollment

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// roundWaitTimeout bounds the wait of VerifyIndexes, whose omitted patients only sit one round out.
const roundWaitTimeout = time.Second

// FetchFunc is LedgerService.GetEnrollment.
type FetchFunc func(context.Context, *pomonav1.GetEnrollmentRequest) (*pomonav1.GetEnrollmentResponse, error)

// Cache is safe for concurrent use. It keeps one entry for each hospital that it
// is asked about, so callers pass only authenticated names. The empty hospital
// selects every patient.
type Cache struct {
	// fetchers is indexed by shard.
	fetchers []*shardFetcher
	// entriesByHospital maps a hospital's name to a []entry, which is indexed by shard.
	entriesByHospital sync.Map
}

// NewCache returns an empty cache, whose fetches end with ctx.
func NewCache(ctx context.Context, shardCount int, fetch FetchFunc) *Cache {
	cache := &Cache{}
	for shard := range uint32(shardCount) {
		cache.fetchers = append(cache.fetchers, &shardFetcher{ctx: ctx, fetch: fetch, shard: shard, outage: make(chan struct{})})
	}
	return cache
}

// Prefetch starts to fetch each of the hospitals' sets that has no cached member, so that a first round need not wait for them.
func (cache *Cache) Prefetch(hospitals []string) {
	entriesByShard := make([][]*entry, len(cache.fetchers))
	for _, hospital := range hospitals {
		entries := cache.getEntries(hospital)
		for shard := range entries {
			if entries[shard].getMembers().IsEmpty() {
				entriesByShard[shard] = append(entriesByShard[shard], &entries[shard])
			}
		}
	}
	for shard, entries := range entriesByShard {
		cache.fetchers[shard].requestPrefetch(entries)
	}
}

// VerifyIndexes returns the members of the ascending indexes that hospital is known to have
// enrolled; the result is indexes itself if that is all of them.
// It omits a patient only if the patient's shard is unreachable. An index that
// hospital did not enroll is an error with reason [apierror.UnknownPatient].
func (cache *Cache) VerifyIndexes(ctx context.Context, hospital string, indexes []patient.Index) ([]patient.Index, error) {
	entries := cache.getEntries(hospital)
	_, misses, err := cache.resolveMisses(ctx, hospital, appendMisses(nil, entries, indexes), roundWaitTimeout)
	if err != nil {
		return nil, err
	} else if len(misses) == 0 {
		return indexes, nil
	}
	return slices.DeleteFunc(slices.Clone(indexes), func(index patient.Index) bool {
		_, isMiss := slices.BinarySearch(misses, index)
		return isMiss
	}), nil
}

// VerifySet is like [Cache.VerifyIndexes], but returns the unreachable shards on
// which set has unconfirmed members.
func (cache *Cache) VerifySet(ctx context.Context, hospital string, set patient.PackedSet) (unavailableShards []uint32, err error) {
	entries := cache.getEntries(hospital)
	// A compressed set can have far more members than bytes, so only each shard's first miss is listed.
	var buffer []patient.Index
	listFirstMisses := func(skippedShards []uint32) (misses []patient.Index) {
		for shard, members := range set.SplitByShard() {
			if slices.Contains(skippedShards, shard) {
				continue
			}
			for batch := range members.IterateBatches(&buffer) {
				if found := appendMisses(nil, entries, batch); len(found) > 0 {
					misses = append(misses, found[0])
					break
				}
			}
		}
		return misses
	}
	misses := listFirstMisses(nil)
	if len(misses) == 0 {
		return nil, nil
	}
	if unavailableShards, _, err = cache.resolveMisses(ctx, hospital, misses, 2*fetchTimeout); err != nil {
		return nil, err
	}
	if misses = listFirstMisses(unavailableShards); len(misses) > 0 {
		return nil, newUnknownPatientError(hospital, misses[0])
	}
	return unavailableShards, nil
}

func (cache *Cache) getEntries(hospital string) []entry {
	stored, found := cache.entriesByHospital.Load(hospital)
	if !found {
		added := make([]entry, len(cache.fetchers))
		for shard := range added {
			added[shard].hospital = hospital
		}
		stored, _ = cache.entriesByHospital.LoadOrStore(hospital, added)
	}
	return stored.([]entry)
}

// appendMisses appends the ascending indexes that are not cached.
func appendMisses(misses []patient.Index, entries []entry, indexes []patient.Index) []patient.Index {
	for len(indexes) > 0 {
		shard := patient.GetShard(indexes[0])
		count := sort.Search(len(indexes), func(position int) bool { return patient.GetShard(indexes[position]) > shard })
		var members patient.PackedSet
		if int(shard) < len(entries) {
			members = entries[shard].getMembers()
		}
		misses, indexes = members.AppendMissing(misses, indexes[:count]), indexes[count:]
	}
	return misses
}

// resolveMisses refreshes the shards of the ascending misses in parallel, and fails if a refreshed shard still lacks one
// of them. A shard that is not refreshed within timeout is unavailable, and unconfirmed has its misses.
func (cache *Cache) resolveMisses(
	ctx context.Context, hospital string, misses []patient.Index, timeout time.Duration,
) (unavailableShards []uint32, unconfirmed []patient.Index, err error) {
	if len(misses) == 0 {
		return nil, nil, nil
	}
	entries := cache.getEntries(hospital)
	waits := make([]func(context.Context) error, len(entries))
	for _, index := range misses {
		if shard := patient.GetShard(index); int(shard) >= len(entries) {
			return nil, nil, newUnknownPatientError(hospital, index)
		} else if waits[shard] == nil {
			waits[shard] = cache.fetchers[shard].requestRefresh(&entries[shard])
		}
	}
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for shard, waitForRefresh := range waits {
		if waitForRefresh == nil {
			continue
		}
		switch err := waitForRefresh(waitCtx); {
		case ctx.Err() != nil:
			return nil, nil, ctx.Err()
		case apierror.IsRetryable(err):
			unavailableShards = append(unavailableShards, uint32(shard))
		case err != nil:
			return nil, nil, err
		}
	}
	unconfirmed = appendMisses(nil, entries, misses)
	for _, index := range unconfirmed {
		if !slices.Contains(unavailableShards, patient.GetShard(index)) {
			return nil, nil, newUnknownPatientError(hospital, index)
		}
	}
	return unavailableShards, unconfirmed, nil
}

func newUnknownPatientError(hospital string, index patient.Index) error {
	if hospital == "" {
		return apierror.New(apierror.UnknownPatient, "patient index %d is not enrolled", index)
	}
	return apierror.New(apierror.UnknownPatient, "patient index %d is not enrolled by hospital %q", index, hospital)
}
