// Package manifestexchange publishes a new manifest, and passes it between the ledger nodes.
//
// A chain proves itself, so any node may take it from any other. The catalog stores only the
// digests, to refuse the second of two rival successors. Reading a manifest never needs it.
package manifestexchange

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/rotation"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	// pushTimeout bounds a publication's wait for one node.
	pushTimeout = 2 * time.Second
	// maxClockSkew is how far in the future a draft_time may be.
	maxClockSkew = time.Hour
)

// Exchange is safe for concurrent use.
type Exchange struct {
	follower   rotation.Follower
	router     *router.Router
	placements *placementcache.Cache
	nodeID     uint64

	mutex sync.Mutex // guards the fields below
	// encoded is the file of encodedManifest, which every process asks for at about the same time.
	encodedManifest *identity.Manifest
	encoded         []byte
}

// New returns the exchange of the node that has configuration.
func New(configuration *config.Config, router *router.Router, placements *placementcache.Cache, logger *slog.Logger) *Exchange {
	return &Exchange{
		follower:   rotation.NewFollower(configuration, logger),
		router:     router,
		placements: placements,
		nodeID:     configuration.Ledger.NodeID,
	}
}

// Run follows the node's files until ctx ends, and compares manifests with a voter of the catalog.
// That reaches a node that missed a publication. Voters take each other in turn. Any other node
// keeps to one, which spreads the nodes over them, until it fails.
func (exchange *Exchange) Run(ctx context.Context) {
	turn := exchange.nodeID
	exchange.follower.Run(ctx, func(ctx context.Context) (err error) {
		voters := placement.FindGroup(exchange.placements.GetPlacement(), uint32(sharding.Catalog)).GetVoters()
		others := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool { return voter == exchange.nodeID })
		if len(others) == 0 {
			return nil
		}
		peer, found := exchange.router.FindPeer(others[turn%uint64(len(others))])
		if found {
			err = exchange.exchangeWithPeer(ctx, peer)
		}
		if !found || err != nil || len(others) < len(voters) {
			turn++
		}
		return err
	})
}

// GetNewerManifest returns the node's sequence, and its manifest file if that exceeds knownSequence.
// The caller must not modify the file.
func (exchange *Exchange) GetNewerManifest(knownSequence uint64) (sequence uint64, encoded []byte) {
	manifest := exchange.follower.Manifests.GetManifest()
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
		&peerv1.ExchangeManifestRequest{Sequence: exchange.follower.Manifests.GetManifest().Sequence})
	if err == nil {
		if len(response.Manifest) > 0 {
			return exchange.follower.AdoptManifest(response.Manifest)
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
	if len(request.Manifest) > 0 {
		if err := exchange.follower.AdoptManifest(request.Manifest); err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "node %d: %v", exchange.nodeID, err)
		}
	}
	sequence, encoded := exchange.GetNewerManifest(request.Sequence)
	return &peerv1.ExchangeManifestResponse{Sequence: sequence, Manifest: encoded}, nil
}

// PublishManifest records a chain in the catalog, and then gives it to every reachable node.
// It passes a valid manifest to checkOffered first, and changes nothing if that fails.
func (exchange *Exchange) PublishManifest(
	ctx context.Context, encoded []byte, checkOffered func(context.Context, *identity.Manifest) error,
) (*pomonav1.PublishManifestResponse, error) {
	offered, err := exchange.verifyPublication(encoded, time.Now())
	if errors.Is(err, identity.ErrForkedChain) {
		return nil, apierror.New(apierror.Conflict, "%v: draft the change again", err)
	}
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	if err := checkOffered(ctx, offered); err != nil {
		return nil, err
	}
	digests := make([][]byte, offered.Sequence)
	for manifest := range offered.IterateChain() {
		digest := manifest.GetDigest()
		digests[manifest.Sequence-1] = digest[:]
	}
	if _, err := exchange.router.ProposeToCatalog(
		ctx,
		&statev1.CatalogCommand{
			Operation: &statev1.CatalogCommand_RecordManifest{RecordManifest: &statev1.RecordManifest{Digests: digests}},
		},
	); err != nil {
		return nil, err
	}
	// Adopting the manifest may close the caller's connection, which must not stop the publication.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pushTimeout)
	defer cancel()
	saveErr := exchange.follower.Files.AdoptManifest(offered)
	response := &pomonav1.PublishManifestResponse{Sequence: exchange.follower.Manifests.GetManifest().Sequence}
	var mutex sync.Mutex
	exchange.router.CallEachPeer(func(peer *router.Peer) {
		if exchange.exchangeWithPeer(ctx, peer) != nil {
			mutex.Lock()
			defer mutex.Unlock()
			response.UnconfirmedNodeIds = append(response.UnconfirmedNodeIds, peer.NodeID)
		}
	})
	if saveErr != nil {
		return nil, apierror.New(apierror.Unavailable, "node %d: %v", exchange.nodeID, saveErr)
	}
	slices.Sort(response.UnconfirmedNodeIds)
	return response, nil
}

func (exchange *Exchange) verifyPublication(encoded []byte, now time.Time) (*identity.Manifest, error) {
	offered, err := identity.ParseManifest(encoded)
	if err != nil {
		return nil, err
	}
	current := exchange.follower.Manifests.GetManifest()
	_, forkErr := current.SelectNewer(offered)
	_, committeeErr := secagg.NewCommittee(offered)
	if err := cmp.Or(forkErr, committeeErr); err != nil {
		return nil, err
	}
	if offered.Sequence > current.Sequence && !bytes.Equal(offered.OperatorCA, current.OperatorCA) {
		return nil, fmt.Errorf(
			"manifest %d replaces operator_ca, so every party would refuse the ledger before it could fetch it: each must run 'pomona manifest pin' instead",
			offered.Sequence,
		)
	}
	for manifest := range offered.IterateChain() {
		if age := now.Sub(manifest.DraftTime); manifest.Sequence > current.Sequence && (age > identity.MaxDraftAge || age < -maxClockSkew) {
			return nil, fmt.Errorf("manifest %d has draft_time %s, expected a time within the last %s: draft the change again",
				manifest.Sequence, manifest.DraftTime.Format(time.RFC3339), identity.MaxDraftAge)
		}
	}
	return offered, nil
}
