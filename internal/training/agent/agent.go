// Package agent implements one training client. Package client exports it, and documents each call
// for its users.
//
// An agent trusts its manifest and the hash that its hospital approved, and nothing that the
// operator's servers say: it verifies the specification, the model, its own entry in the roster and
// its neighbors' keys, and derives the encoding and noise parameters itself.
//
// State has four scopes. A [Shared] holds what all agents of a process can reuse. A site holds the
// lookups that one hospital's agents make together, with one feed for each study. An [Agent] holds
// its own connections and keys. An [Update] holds one join's nonce, sample and gradient sum.
// Only the account of spend is written to disk, so a restart cannot reuse a mask.
package agent

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// Options configure an Agent.
type Options struct {
	Shared   *Shared
	Identity *identity.Identity
	Dialer   *transport.Dialer
	// Ledger has made no connection yet. Only that of each hospital's first agent is used and closed.
	Ledger Ledger
	// FollowIdentity, if set, keeps the manifest current until its context ends. Like Ledger, it is
	// used only for each hospital's first agent. isCurrent reports whether the relays have the same manifest.
	FollowIdentity func(ctx context.Context, isCurrent func(sequence uint64) bool)
	// RelayAddresses, like Ledger, is used only for each hospital's first agent.
	RelayAddresses []string
	// WrapTransport, if set, wraps each transport to an aggregator or a relay.
	WrapTransport func(http.RoundTripper) http.RoundTripper
	// RetryDelay, if set, replaces exponential backoff.
	RetryDelay time.Duration
	// AccountDirectory, if set, holds the account of the patients' spend. See account.Options for IsAccountStrict.
	AccountDirectory string
	IsAccountStrict  bool
	// Approvals, if set, ends the participation in a study that it shows as revoked.
	Approvals *approval.Store
	// Timing applies to each study until its SetTiming.
	Timing Timing
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Agent is one client certificate's participant in any number of studies. It is safe for concurrent
// use.
type Agent struct {
	shared                  *Shared
	site                    *site
	identity                *identity.Identity
	toAggregators, toRelays connections
	retryPolicy             transport.RetryPolicy
	logger                  *slog.Logger
	account                 *account.Account // nil without an AccountDirectory
	timing                  Timing
	approvals               *approval.Store // may be nil
	closeOnce               sync.Once
	// lastUploadDuration is the time.Duration of the latest upload, in any study, until its answer.
	lastUploadDuration atomic.Int64
	// failureMonitors maps a specification's hash to a *[2]failureMonitor.
	failureMonitors sync.Map

	mutex sync.Mutex // guards keys
	keys  map[identity.Epoch]*epochKey
}

// epochKey is an agent's exchange key of one epoch, with the secrets derived from it.
type epochKey struct {
	public *identity.ClientKey
	client *secagg.Client
	// The key is replaced when the manifest or the credential is. That discards the secrets shared
	// with the old committee and with neighbors that may since have been revoked.
	manifest   *identity.Manifest
	credential *identity.Credential
	// recipients holds the address of each aggregator that has been sent the signed key.
	recipients sync.Map
}

var aggregatorPeer = transport.Peer{Role: identity.RoleAggregator}

// New returns an agent, without making a connection.
func New(options Options) (*Agent, error) {
	principal := options.Identity.GetPrincipal()
	if principal.Role != identity.RoleClient {
		return nil, fmt.Errorf("certificate is for %s, expected role %s", principal, identity.RoleClient)
	}
	if err := options.Timing.validate(); err != nil {
		return nil, err
	}
	agent := &Agent{
		timing:        options.Timing,
		shared:        options.Shared,
		site:          options.Shared.acquireSite(options),
		identity:      options.Identity,
		approvals:     options.Approvals,
		toAggregators: newConnections(aggregatorPeer, options),
		toRelays:      newConnections(getRelayPeer(options), options),
		retryPolicy:   transport.RetryPolicy{InitialDelay: options.RetryDelay, MaxDelay: options.RetryDelay},
		logger:        cmp.Or(options.Logger, slog.Default()).With("client", principal.String()),
		keys:          map[identity.Epoch]*epochKey{},
	}
	if err := agent.openAccount(options); err != nil {
		agent.Close()
		return nil, err
	}
	return agent, nil
}

// Close closes the idle connections, and those of the hospital if this was its last agent.
func (agent *Agent) Close() {
	agent.closeOnce.Do(func() {
		if agent.account != nil {
			agent.account.Close()
		}
		agent.toAggregators.closeIdle()
		agent.toRelays.closeIdle()
		agent.shared.releaseSite(agent.site)
	})
}

// OpenStudy returns a handle on the named study, if its specification has the approved hash.
func (agent *Agent) OpenStudy(ctx context.Context, name string, approvedHash secagg.Hash) (*Study, error) {
	if err := agent.approvals.CheckRevocation(name); err != nil {
		return nil, err
	}
	feed, err := agent.site.openFeed(ctx, name)
	if err == nil && feed.study.SpecificationHash != approvedHash {
		// A restored ledger may have another study of this name than the cached one.
		feed.evictFromCaches()
		feed, err = agent.site.openFeed(ctx, name)
	}
	if err != nil {
		return nil, fmt.Errorf("open study %q: %w", name, err)
	}
	if hash := feed.study.SpecificationHash; hash != approvedHash {
		return nil, fmt.Errorf("study %q has specification hash %x, but the approved hash is %x", name, hash, approvedHash)
	}
	feed.studyCount.Add(1)
	study := &Study{agent: agent, feed: feed}
	study.trainer.failures, study.evaluator.failures = agent.getFailureMonitors(approvedHash)
	return study, nil
}

// getEpochKey returns the key of an announced epoch, and generates it on first use. Epochs far from
// the local clock are refused, so that the operator cannot keep a key in use.
func (agent *Agent) getEpochKey(announcedEpoch uint64) (*epochKey, error) {
	localEpoch := identity.GetEpoch(time.Now())
	if announcedEpoch < uint64(localEpoch)-1 || announcedEpoch > uint64(localEpoch)+1 {
		return nil, fmt.Errorf("announced epoch is %d, expected within 1 of the local clock's %d", announcedEpoch, localEpoch)
	}
	epoch := identity.Epoch(announcedEpoch)

	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	manifest, credential := agent.identity.GetManifest(), agent.identity.GetCredential()
	if key, found := agent.keys[epoch]; found && key.manifest == manifest && key.credential == credential {
		return key, nil
	}
	committee, err := secagg.NewCommittee(manifest)
	if err != nil {
		return nil, err
	}
	privateKey := identity.GenerateExchangeKey()
	public, err := agent.shared.clientKeys.VerifyKey(credential.SignClientKey(epoch, privateKey.GetPublicKey()))
	if err != nil {
		return nil, err
	}
	client, err := secagg.NewClient(committee, public, privateKey)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(agent.keys, func(other identity.Epoch, _ *epochKey) bool { return other+1 < epoch })
	agent.keys[epoch] = &epochKey{public: public, client: client, manifest: manifest, credential: credential}
	return agent.keys[epoch], nil
}
