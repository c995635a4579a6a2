// Package policycache keeps the catalog's policies on a ledger node, in memory
// and in a file, so that no round waits for the catalog.
//
// Policies are only appended, and each change of a ceiling raises an update count, so the newer of two lists has the
// higher [ComputeVersion]. A stale copy cannot overspend: a reservation then has no cost for a new policy, which denies
// its patients. From cluster version 3, the decision groups reject a node that has missed a policy or a ceiling.
package policycache

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/cachefile"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

const (
	formatVersion = 1
	// exchangeTimeout bounds the wait for one peer, or for the catalog where the
	// cache can stand in for it.
	exchangeTimeout = 2 * time.Second
)

// Cache is safe for concurrent use. The policies that it returns are in order of
// ID, and must not be modified.
type Cache struct {
	writer *cachefile.Writer
	router *router.Router

	// mutex serializes the writers of the file and of policies.
	mutex    sync.Mutex
	policies atomic.Pointer[[]*pomonav1.Policy]
	// changed is closed and replaced, under mutex, with policies.
	changed chan struct{}
}

// Open reads the file at path, which need not exist.
func Open(path string, router *router.Router, logger *slog.Logger) *Cache {
	cache := &Cache{writer: cachefile.NewWriter(path, logger), router: router, changed: make(chan struct{})}
	var record statev1.PolicyCacheRecord
	err := cachefile.Read(path, formatVersion, &record)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring the policy cache, which the catalog will replace", "path", path, "error", err)
	}
	cache.policies.Store(new(completeCeilings(record.Policies)))
	return cache
}

// GetPolicies returns the cached list.
func (cache *Cache) GetPolicies() []*pomonav1.Policy { return *cache.policies.Load() }

// WatchPolicies returns the cached list, and a channel that is closed when it changes.
func (cache *Cache) WatchPolicies() ([]*pomonav1.Policy, <-chan struct{}) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return *cache.policies.Load(), cache.changed
}

// ListPolicies returns the catalog's list. With an error, it returns the cached one.
func (cache *Cache) ListPolicies(ctx context.Context) ([]*pomonav1.Policy, error) {
	if len(cache.GetPolicies()) > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, exchangeTimeout)
		defer cancel()
	}
	result, err := cache.router.QueryCatalog(ctx,
		&statev1.CatalogQuery{Operation: &statev1.CatalogQuery_ListPolicies{ListPolicies: &pomonav1.ListPoliciesRequest{}}})
	return cache.MergePolicies(result.GetPolicies()), err
}

// ListCachedPolicies asks the catalog only if the cache is empty.
func (cache *Cache) ListCachedPolicies(ctx context.Context) ([]*pomonav1.Policy, error) {
	if policies := *cache.policies.Load(); len(policies) > 0 {
		return policies, nil
	}
	return cache.ListPolicies(ctx)
}

// FindPolicy asks the catalog only if the cache lacks the policy.
func (cache *Cache) FindPolicy(ctx context.Context, name string) (*pomonav1.Policy, error) {
	if policy := findByName(*cache.policies.Load(), name); policy != nil {
		return policy, nil
	}
	policies, err := cache.ListPolicies(ctx)
	if policy := findByName(policies, name); policy != nil {
		return policy, nil
	}
	if err != nil {
		return nil, err
	}
	return nil, apierror.New(apierror.NotFound, "policy %.80q does not exist", name)
}

func findByName(policies []*pomonav1.Policy, name string) *pomonav1.Policy {
	if index := slices.IndexFunc(policies, func(policy *pomonav1.Policy) bool { return policy.Name == name }); index >= 0 {
		return policies[index]
	}
	return nil
}

// CreatePolicy adds a policy to the catalog, and then to every reachable node's cache.
func (cache *Cache) CreatePolicy(ctx context.Context, command *statev1.CreatePolicy) (*pomonav1.Policy, error) {
	operation := &statev1.CatalogCommand_CreatePolicy{CreatePolicy: command}
	return cache.proposeChange(ctx, command.Policy.Name, &statev1.CatalogCommand{Operation: operation})
}

// UpdatePolicy changes a policy in the catalog, and then in every reachable node's cache.
func (cache *Cache) UpdatePolicy(ctx context.Context, command *statev1.UpdatePolicy) (*pomonav1.Policy, error) {
	operation := &statev1.CatalogCommand_UpdatePolicy{UpdatePolicy: command}
	return cache.proposeChange(ctx, command.Name, &statev1.CatalogCommand{Operation: operation})
}

func (cache *Cache) proposeChange(
	ctx context.Context, name string, command *statev1.CatalogCommand,
) (*pomonav1.Policy, error) {
	result, err := cache.router.ProposeToCatalog(ctx, command)
	if err != nil {
		return nil, err
	}
	policies := cache.MergePolicies(result.Policies)
	cache.router.CallEachPeer(func(peer *router.Peer) { cache.exchangeWithPeer(ctx, peer) })
	return findByName(policies, name), nil
}

// FetchFromPeers asks every peer for its policies, until the cached list's [ComputeVersion] exceeds outdatedVersion.
// It reports whether that has happened.
func (cache *Cache) FetchFromPeers(ctx context.Context, outdatedVersion uint64) bool {
	isNewer := func() bool { return ComputeVersion(cache.GetPolicies()) > outdatedVersion }
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cache.router.CallEachPeer(func(peer *router.Peer) {
		if cache.exchangeWithPeer(ctx, peer); isNewer() {
			cancel()
		}
	})
	return isNewer()
}

// exchangeWithPeer ignores a failure, because each node also watches the catalog.
func (cache *Cache) exchangeWithPeer(ctx context.Context, peer *router.Peer) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	if response, err := peer.ExchangePolicies(ctx, &peerv1.ExchangePoliciesRequest{Policies: *cache.policies.Load()}); err == nil {
		cache.MergePolicies(response.Policies)
	}
}

// ExchangePolicies implements PeerService.ExchangePolicies.
func (cache *Cache) ExchangePolicies(_ context.Context, request *peerv1.ExchangePoliciesRequest) (*peerv1.ExchangePoliciesResponse, error) {
	return &peerv1.ExchangePoliciesResponse{Policies: cache.MergePolicies(request.Policies)}, nil
}

// ComputeVersion returns the number of creations and updates that led to policies.
func ComputeVersion(policies []*pomonav1.Policy) uint64 {
	version := uint64(len(policies))
	for _, policy := range policies {
		version += policy.UpdateCount
	}
	return version
}

// completeCeilings returns copies of policies. One that was created before ceilings existed gets the default, and an
// initial ceiling of 1, so that the studies of that time keep their share.
func completeCeilings(policies []*pomonav1.Policy) []*pomonav1.Policy {
	completed := make([]*pomonav1.Policy, len(policies))
	for id, policy := range policies {
		completed[id] = proto.CloneOf(policy)
		completed[id].MaxAllowanceShare = cmp.Or(policy.MaxAllowanceShare, accounting.DefaultCeilingShare)
		completed[id].InitialMaxAllowanceShare = cmp.Or(policy.InitialMaxAllowanceShare, 1)
	}
	return completed
}

// MergePolicies keeps and returns the newer of policies and the cached list.
func (cache *Cache) MergePolicies(policies []*pomonav1.Policy) []*pomonav1.Policy {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cached := *cache.policies.Load(); ComputeVersion(cached) >= ComputeVersion(policies) {
		return cached
	}
	policies = completeCeilings(policies)
	cache.policies.Store(&policies)
	close(cache.changed)
	cache.changed = make(chan struct{})
	cache.writer.SaveRecord(&statev1.PolicyCacheRecord{FormatVersion: formatVersion, Policies: policies})
	return policies
}

// Flush waits until the file has the merged policies.
func (cache *Cache) Flush() error { return cache.writer.Flush() }
