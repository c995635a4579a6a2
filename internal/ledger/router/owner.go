package router

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// ownerCacheCapacity exceeds the studies in use, and the transactions that are between their reservation and their commit.
const ownerCacheCapacity = 1 << 15

// QueryFunc is [Router.QueryDecisions].
type QueryFunc func(context.Context, sharding.GroupID, *statev1.DecisionQuery) (*statev1.DecisionResult, error)

// OwnerFinder finds the decision group of a study or a direct transaction. It is safe for concurrent use, and blocks only in
// its QueryFunc, so that the deterministic simulation can run it.
//
// It caches only answers that never change: that a group has delegated a name, or has a study. So a study costs a node one
// query, and so does a transaction whose calls reach the same node.
type OwnerFinder struct {
	getLayout func() sharding.Layout
	query     QueryFunc
	// Each kind has its own cache, so that a burst of transactions evicts no study.
	studies, transactions *lru.Cache[ownerKey, knownOwner]
}

type ownerKey struct{ hospital, name string }

// knownOwner is a count of groups among which the name hashes to its owner, or to a group that can tell the next one.
type knownOwner struct {
	groupCount int
	isFinal    bool
}

// NewOwnerFinder returns the finder of one process. getLayout may return a stale layout.
func NewOwnerFinder(getLayout func() sharding.Layout, query QueryFunc) *OwnerFinder {
	finder := &OwnerFinder{getLayout: getLayout, query: query}
	// The only error is for a capacity below 1.
	finder.studies, _ = lru.New[ownerKey, knownOwner](ownerCacheCapacity)
	finder.transactions, _ = lru.New[ownerKey, knownOwner](ownerCacheCapacity)
	return finder
}

// FindStudyGroup returns the group that has the study, or that may create it.
func (finder *OwnerFinder) FindStudyGroup(ctx context.Context, name string) (sharding.GroupID, error) {
	return finder.findOwner(ctx, finder.studies, ownerKey{name: name})
}

// FindTransactionGroup returns the group that has the transaction, or that may open it.
func (finder *OwnerFinder) FindTransactionGroup(ctx context.Context, id *pomonav1.TransactionID) (sharding.GroupID, error) {
	return finder.findOwner(WithPacing(ctx), finder.transactions, ownerKey{id.Hospital, id.Key})
}

func (finder *OwnerFinder) findOwner(ctx context.Context, cache *lru.Cache[ownerKey, knownOwner], key ownerKey) (sharding.GroupID, error) {
	layout := finder.getLayout()
	if layout.AddedGroupCount == 0 {
		return layout.HashName(key.name), nil
	}
	known, found := cache.Get(key)
	if !found {
		known.groupCount = layout.GetFirstGroupCount()
	}
	return layout.FindOwner(key.name, known.groupCount, func(id sharding.GroupID) (int, error) {
		if known.isFinal {
			return 0, nil
		}
		operation := &statev1.FindOwner{Name: key.name, IsTransaction: cache == finder.transactions, Hospital: key.hospital}
		result, err := finder.query(ctx, id, &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_FindOwner{FindOwner: operation}})
		if err != nil {
			return 0, err
		}
		if result.HasName || result.DelegatedCount > 0 {
			known = knownOwner{max(known.groupCount, int(result.DelegatedCount)), result.HasName}
			cache.Add(key, known)
		}
		return int(result.DelegatedCount), nil
	})
}

// FindStudyGroup is [OwnerFinder.FindStudyGroup].
func (router *Router) FindStudyGroup(ctx context.Context, name string) (sharding.GroupID, error) {
	return router.owners.FindStudyGroup(ctx, name)
}

// FindTransactionGroup is [OwnerFinder.FindTransactionGroup].
func (router *Router) FindTransactionGroup(ctx context.Context, id *pomonav1.TransactionID) (sharding.GroupID, error) {
	return router.owners.FindTransactionGroup(ctx, id)
}

// queryOwner takes a delegation from this node's replica, if it has one: that answer never changes, so it cannot be stale.
func (router *Router) queryOwner(ctx context.Context, id sharding.GroupID, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
	if result, err := router.QueryLocalDecisions(id, query); err == nil && result.DelegatedCount > 0 {
		return result, nil
	}
	return router.QueryDecisions(ctx, id, query)
}

// QueryStudyGroup runs a linearizable query on the decision group of a study.
func (router *Router) QueryStudyGroup(ctx context.Context, name string, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
	id, err := router.FindStudyGroup(ctx, name)
	if err != nil {
		return &statev1.DecisionResult{}, err
	}
	return router.QueryDecisions(ctx, id, query)
}
