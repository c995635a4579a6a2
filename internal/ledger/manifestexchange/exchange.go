// Package manifestexchange publishes a new manifest, and passes it between the ledger nodes.
//
// A chain proves itself, so a node adopts the newest that it finds: in its configuration's file, its data directory, its
// replica of the catalog or a peer. None of those needs a quorum. The catalog refuses the second of two rival successors,
// and stores the file, so that recording a manifest publishes it.
package manifestexchange

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/rotation"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// Exchange is safe for concurrent use.
type Exchange struct {
	follower   rotation.Follower
	router     *router.Router
	placements *placementcache.Cache
	nodeID     uint64
	// synchronized is closed once the node has asked each peer for its manifest.
	synchronized chan struct{}
	// refusal is nil once the manifest is verified, and until then says why the node does not serve.
	refusal atomic.Pointer[string]
	quorum  router.QuorumChecker

	isIsolated, isIsolatedFromCatalog atomic.Bool

	mutex sync.Mutex // guards the fields below
	// encoded is the file of encodedManifest, which every process asks for at about the same time.
	encodedManifest *identity.Manifest
	encoded         []byte

	copyMutex sync.Mutex // guards copiedManifest and its file
	// copiedManifest is the manifest in the data directory.
	copiedManifest *identity.Manifest
}

// New returns the exchange of the node that has configuration, for which AdoptCopy must have succeeded.
func New(configuration *config.Config, router *router.Router, placements *placementcache.Cache, logger *slog.Logger) *Exchange {
	exchange := &Exchange{
		follower:   rotation.NewFollower(configuration, logger),
		router:     router,
		placements: placements,
		nodeID:     configuration.Ledger.NodeID,

		synchronized:   make(chan struct{}),
		copiedManifest: configuration.Identity.GetManifest(),
	}
	exchange.quorum.Router = router
	exchange.isIsolated.Store(true)
	exchange.isIsolatedFromCatalog.Store(true)
	if config.IsMissingFile(getCopyPath(configuration)) {
		exchange.copiedManifest = nil
		exchange.refusal.Store(new(unverifiedRefusal))
	}
	return exchange
}

// Run follows the node's files, its replica of the catalog and its peers until ctx ends. Each has its own goroutine, so that a
// source that hangs delays no other.
func (exchange *Exchange) Run(ctx context.Context) {
	exchange.synchronizeManifest(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { exchange.verifyWithCatalog(ctx) })
	running.Go(func() { _ = exchange.checkIsolation(ctx) })
	running.Go(func() { _ = exchange.checkCatalogIsolation(ctx) })
	// A revoked or disconnected voter still answers, with an old manifest, so each poll asks the next one.
	turn := exchange.nodeID
	pollVoter := func(ctx context.Context) error {
		voters := placement.FindGroup(exchange.placements.GetPlacement(), uint32(sharding.Catalog)).GetVoters()
		others := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool { return voter == exchange.nodeID })
		if turn++; len(others) > 0 {
			if peer, found := exchange.router.FindPeer(others[turn%uint64(len(others))]); found {
				return exchange.exchangeWithPeer(ctx, peer)
			}
		}
		return nil
	}
	exchange.follower.Run(ctx, pollVoter, exchange.adoptCatalogManifest, exchange.recordPinnedManifest, exchange.checkRecordedDigests,
		exchange.checkIsolation, exchange.checkCatalogIsolation)
}

func (exchange *Exchange) getManifest() *identity.Manifest {
	return exchange.follower.Manifests.GetManifest()
}

// DescribeLedger returns the ledger's ID, and whether the node's manifest lets it serve.
func (exchange *Exchange) DescribeLedger() *pomonav1.LedgerIdentity {
	return ledgeridentity.DescribeLedger(exchange.placements.GetPlacement(), exchange.getManifest(), exchange.follower.Files.Ledger.RestoreID)
}

// adoptManifest does nothing if encoded is empty.
func (exchange *Exchange) adoptManifest(encoded []byte, parse func([]byte) (*identity.Manifest, error)) error {
	if len(encoded) == 0 {
		return nil
	}
	manifest, err := parse(encoded)
	if err != nil {
		return err
	}
	return cmp.Or(exchange.follower.Files.AdoptManifest(manifest), exchange.saveCopy())
}

func (exchange *Exchange) newCatalogQuery() *statev1.CatalogQuery {
	query := &statev1.GetManifest{KnownSequence: exchange.getManifest().Sequence}
	return &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_GetManifest{GetManifest: query}}
}

// adoptCatalogManifest reads the node's own replica of the catalog, if it has one. It also copies a manifest that was pinned.
func (exchange *Exchange) adoptCatalogManifest(context.Context) error {
	result, _ := exchange.router.QueryLocalCatalog(exchange.newCatalogQuery())
	return cmp.Or(exchange.adoptManifest(result.GetManifest(), identity.ParseGzipManifest), exchange.saveCopy())
}

// recordPinnedManifest makes a node with a replica of the catalog store a manifest that came into force without it: by a pin,
// or before version 3.
func (exchange *Exchange) recordPinnedManifest(ctx context.Context) error {
	manifest := exchange.getManifest()
	if manifest.Sequence == 1 {
		return nil
	}
	if result, err := exchange.router.QueryLocalCatalog(exchange.newCatalogQuery()); err == nil && result.ManifestSequence < manifest.Sequence {
		if err := exchange.recordManifest(ctx, manifest); apierror.GetReason(err) == apierror.Conflict {
			return fmt.Errorf("record manifest %d in the catalog: %w", manifest.Sequence, err)
		}
	}
	return nil
}

// GetNewerManifest returns the node's sequence, and its manifest file if that exceeds knownSequence.
// The caller must not modify the file.
func (exchange *Exchange) GetNewerManifest(knownSequence uint64) (sequence uint64, encoded []byte) {
	manifest := exchange.getManifest()
	if manifest.Sequence <= knownSequence {
		return manifest.Sequence, nil
	}
	exchange.mutex.Lock()
	defer exchange.mutex.Unlock()
	if exchange.encodedManifest != manifest {
		exchange.encodedManifest, exchange.encoded = manifest, manifest.EncodeJSON()
	}
	return manifest.Sequence, exchange.encoded
}

func (exchange *Exchange) exchangeWithPeer(ctx context.Context, peer *router.Peer) error {
	response, err := peer.ExchangeManifest(ctx,
		&peerv1.ExchangeManifestRequest{Sequence: exchange.getManifest().Sequence})
	if err == nil {
		adoptionErr := exchange.adoptManifest(response.Manifest, identity.ParseManifest)
		if !response.IsUnverified && exchange.getManifest().Sequence >= response.Sequence && !exchange.isVerified() {
			adoptionErr = cmp.Or(adoptionErr, exchange.markVerified())
		}
		if len(response.Manifest) > 0 || adoptionErr != nil {
			return adoptionErr
		}
		if sequence, encoded := exchange.GetNewerManifest(response.Sequence); encoded != nil {
			_, err = peer.ExchangeManifest(ctx, &peerv1.ExchangeManifestRequest{Sequence: sequence, Manifest: encoded})
		}
	}
	if err != nil && apierror.GetReason(err) != apierror.InvalidArgument {
		return fmt.Errorf("%w: %w", rotation.ErrUnreachable, err)
	}
	return err
}

// ExchangeManifest implements PeerService.ExchangeManifest.
func (exchange *Exchange) ExchangeManifest(
	_ context.Context, request *peerv1.ExchangeManifestRequest,
) (*peerv1.ExchangeManifestResponse, error) {
	if err := exchange.adoptManifest(request.Manifest, identity.ParseManifest); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "node %d: %v", exchange.nodeID, err)
	}
	// In this order, a verified answer has the verified manifest.
	isUnverified := !exchange.isVerified()
	sequence, encoded := exchange.GetNewerManifest(request.Sequence)
	return &peerv1.ExchangeManifestResponse{Sequence: sequence, Manifest: encoded, IsUnverified: isUnverified}, nil
}
