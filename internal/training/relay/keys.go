package relay

import (
	"context"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	// keyCapacity holds the largest roster's keys of two epochs.
	keyCapacity     = 2 * secagg.MaxClientCount
	keyFetchTimeout = 5 * time.Second
)

// keyCache fetches each signed key once. A key's ID is its hash, which is all that the relay checks:
// every client verifies the signatures itself.
type keyCache struct {
	mutex sync.Mutex // guards fetchesByID
	// fetchesByID is emptied when it is full. Clients ask for a key once in an epoch.
	fetchesByID map[identity.KeyID]*keyFetch
}

// keyFetch is one GetClientKeys call to an aggregator.
type keyFetch struct {
	ids []identity.KeyID
	// done is closed once signedKeys or err is set.
	done       chan struct{}
	signedKeys map[identity.KeyID][]byte
	err        error
}

// GetClientKeys implements pomonav1connect.AggregatorServiceHandler.
func (relay *relay) GetClientKeys(ctx context.Context, request *pomonav1.GetClientKeysRequest) (*pomonav1.GetClientKeysResponse, error) {
	ids, err := roundwire.ParseKeyIDs(request.GetKeyIds())
	if err != nil {
		return nil, err
	}
	attempt, err := relay.findAttempt(request.GetAttempt())
	if err != nil {
		return nil, err
	}
	fetches, own := relay.keys.assignFetches(ids)
	if len(own.ids) > 0 {
		if own.signedKeys, own.err = attempt.fetchKeys(own.ids); own.err != nil {
			relay.keys.removeFetch(own)
		}
		close(own.done)
		if own.err != nil {
			return nil, own.err
		}
	}
	response := &pomonav1.GetClientKeysResponse{SignedKeys: make([][]byte, len(ids))}
	for position, fetch := range fetches {
		select {
		case <-fetch.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if fetch.err != nil {
			// The cause may be another client's key ID or attempt.
			return nil, apierror.New(apierror.Unavailable, "fetch key_ids[%d]: %v", position, fetch.err)
		}
		response.SignedKeys[position] = fetch.signedKeys[ids[position]]
	}
	return response, nil
}

// assignFetches returns the fetch of each of ids. The caller must complete own, which has those
// that no other fetch covers.
func (cache *keyCache) assignFetches(ids []identity.KeyID) (fetches []*keyFetch, own *keyFetch) {
	fetches, own = make([]*keyFetch, len(ids)), &keyFetch{done: make(chan struct{})}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.fetchesByID == nil || len(cache.fetchesByID)+len(ids) > keyCapacity {
		cache.fetchesByID = map[identity.KeyID]*keyFetch{}
	}
	for position, id := range ids {
		if cache.fetchesByID[id] == nil {
			cache.fetchesByID[id], own.ids = own, append(own.ids, id)
		}
		fetches[position] = cache.fetchesByID[id]
	}
	return fetches, own
}

func (cache *keyCache) removeFetch(fetch *keyFetch) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, id := range fetch.ids {
		if cache.fetchesByID[id] == fetch {
			delete(cache.fetchesByID, id)
		}
	}
}

func (attempt *attempt) fetchKeys(ids []identity.KeyID) (map[identity.KeyID][]byte, error) {
	ctx, cancel := context.WithTimeout(attempt.study.relay.lifetime, keyFetchTimeout)
	defer cancel()
	request := &pomonav1.GetClientKeysRequest{Attempt: attempt.id}
	for _, id := range ids {
		request.KeyIds = append(request.KeyIds, id[:])
	}
	response, err := attempt.holder.service.GetClientKeys(ctx, request)
	if err != nil {
		return nil, err
	}
	signedKeys := make(map[identity.KeyID][]byte, len(ids))
	for _, signed := range response.GetSignedKeys() {
		if len(signed) <= identity.MaxSignedClientKeyBytes && len(signedKeys) < len(ids) {
			signedKeys[identity.SignedClientKey(signed).ComputeID()] = signed
		}
	}
	for _, id := range ids {
		if signedKeys[id] == nil {
			return nil, apierror.New(apierror.Unavailable, "the aggregator's signed_keys lacks key %s", id)
		}
	}
	return signedKeys, nil
}
