package agent

import (
	"context"
	"sync"
	"time"
	"weak"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/locator"
	"github.com/pomona-consortium/pomona/internal/net/flight"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	// clientKeyCapacity holds the largest roster's keys of two epochs.
	clientKeyCapacity = 2 * secagg.MaxClientCount
	// watchFailureTimeout is how long an aggregator may be silent before the ledger is asked for
	// the lease holder. It is below the 5 s lease, so the successor is found as soon as it exists.
	watchFailureTimeout = 3 * time.Second
	// ledgerIdleTimeout is short because a round needs no ledger, whose every node would otherwise keep a
	// connection of every agent.
	ledgerIdleTimeout = 4 * locateInterval
)

// Shared is the state that all agents of one deployment in a process can share. It holds no secret,
// and is safe for concurrent use.
type Shared struct {
	clientKeys *identity.ClientKeyCache
	// models maps a specification's hash to a pointer to the verifiedModel that any hospital downloaded last. It is
	// weak, because a download can finish after its feed's eviction.
	models sync.Map

	mutex sync.Mutex // guards sites and each site's agentCount
	sites map[string]*site
}

// verifiedModel is a file with its decoded form, which may alias it.
type verifiedModel struct {
	file    *roundwire.ModelFile
	weights *model.Model
}

// NewShared returns empty caches for the deployment of manifests.
func NewShared(manifests *identity.ManifestStore) (*Shared, error) {
	if _, err := secagg.NewCommittee(manifests.GetManifest()); err != nil {
		return nil, err
	}
	return &Shared{clientKeys: identity.NewClientKeyCache(manifests, clientKeyCapacity), sites: map[string]*site{}}, nil
}

// findModel returns the version with hash, if it is the one that any hospital downloaded last, and otherwise nil.
func (shared *Shared) findModel(spec *studyspec.Spec, hash secagg.Hash) *verifiedModel {
	if cached, found := shared.models.Load(spec.Hash); found {
		if verified := cached.(weak.Pointer[verifiedModel]).Value(); verified != nil && verified.file.Hash == hash {
			return verified
		}
	}
	return nil
}

// decodeModel decodes file, unless another hospital already has.
func (shared *Shared) decodeModel(spec *studyspec.Spec, file *roundwire.ModelFile) (*verifiedModel, error) {
	if verified := shared.findModel(spec, file.Hash); verified != nil {
		return verified, nil
	}
	weights, err := spec.ViewWeights(file.Bytes)
	if err != nil {
		return nil, err
	}
	verified := &verifiedModel{file, weights}
	shared.models.Store(spec.Hash, weak.Make(verified))
	return verified, nil
}

// Ledger is the part of the ledger's API that agents use.
type Ledger interface {
	LocateStudies(context.Context, *pomonav1.LocateStudiesRequest) (*pomonav1.LocateStudiesResponse, error)
	GetStudy(context.Context, *pomonav1.GetStudyRequest) (*pomonav1.GetStudyResponse, error)
	account.Ledger
	Close()
}

// site is one hospital's agents in a process. It calls out with the options of the first of them.
// Hospitals share no call, so that one that is cut off cannot stall another.
type site struct {
	shared     *Shared
	hospital   string
	agentCount int
	ledger     Ledger
	locator    *locator.Locator
	// lifetime is canceled by stopFollowing, when the last agent closes.
	lifetime      context.Context
	stopFollowing context.CancelFunc
	// ledgerIdleTimer closes the connections to the ledger, ledgerIdleTimeout after the latest call.
	ledgerIdleTimer *time.Timer
	// watch carries the feeds' long polls. One connection for the whole site can afford frequent pings.
	watch  *connection
	relays *relaySet
	// breakers maps an aggregator's address to its *circuitBreaker.
	breakers sync.Map
	// probedAddresses is the set of aggregators that were probed within aggregatorProbeInterval.
	probedAddresses sync.Map
	// feeds maps a study's name to its *flight.Flight[*feed].
	feeds sync.Map
}

func (shared *Shared) acquireSite(options Options) *site {
	hospital := options.Identity.GetPrincipal().Hospital
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.sites[hospital] == nil {
		watchClient := options.Dialer.NewControlClient(aggregatorPeer, transport.WithFailureTimeout(watchFailureTimeout))
		ctx, stopFollowing := context.WithCancel(context.Background())
		added := &site{
			shared: shared, hospital: hospital, ledger: options.Ledger, lifetime: ctx, stopFollowing: stopFollowing,
			watch: newConnection(watchClient, options), relays: newRelaySet(options),
		}
		added.ledgerIdleTimer = time.AfterFunc(ledgerIdleTimeout, added.ledger.Close)
		added.locator = &locator.Locator{Fetch: added.fetchLocations, MinInterval: locateInterval, Timeout: lookupTimeout}
		if options.FollowIdentity != nil {
			go options.FollowIdentity(ctx, added.relays.hasManifest)
		}
		shared.sites[hospital] = added
	}
	shared.sites[hospital].agentCount++
	return shared.sites[hospital]
}

// HasAgent reports whether an agent of hospital is open, and therefore follows the manifest.
func (shared *Shared) HasAgent(hospital string) bool {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	return shared.sites[hospital] != nil
}

func (shared *Shared) releaseSite(site *site) {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if site.agentCount--; site.agentCount == 0 {
		delete(shared.sites, site.hospital)
		site.watch.closeIdle()
		site.relays.stopProbes()
		site.stopFollowing()
		site.ledgerIdleTimer.Stop()
		site.ledger.Close()
	}
}

// openFeed returns the site's one feed of the named study.
func (site *site) openFeed(ctx context.Context, name string) (*feed, error) {
	opening, _ := site.feeds.LoadOrStore(name, &flight.Flight[*feed]{IsCached: true})
	return opening.(*flight.Flight[*feed]).JoinCall(ctx, func(ctx context.Context) (*feed, error) {
		study, err := site.fetchStudy(ctx, name)
		if err != nil {
			return nil, err
		}
		opened, err := newFeed(site, name, study)
		if err == nil {
			opened.cacheEntry = opening
		}
		return opened, err
	})
}

func (site *site) fetchStudy(ctx context.Context, name string) (*pomonav1.Study, error) {
	defer site.ledgerIdleTimer.Reset(ledgerIdleTimeout)
	policy := transport.RetryPolicy{AttemptTimeout: lookupTimeout}
	return transport.RetryValue(ctx, policy, func(ctx context.Context) (*pomonav1.Study, error) {
		response, err := site.ledger.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: name})
		return response.GetStudy(), err
	})
}
