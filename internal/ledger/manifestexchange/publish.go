package manifestexchange

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// pushTimeout bounds the wait for the other nodes, in a publication and at the start.
const pushTimeout = 2 * time.Second

// CheckStepFunc returns an error if next, which descends from the manifest in force, must not replace it now.
type CheckStepFunc func(ctx context.Context, current, next *identity.Manifest) error

// PublishManifest records a chain in the catalog, and then gives it to every reachable node. A chain that removes more
// trustees than one manifest may is published in several steps, each of which must pass checkStep first.
func (exchange *Exchange) PublishManifest(
	ctx context.Context, encoded []byte, checkStep CheckStepFunc,
) (*pomonav1.PublishManifestResponse, error) {
	offered, err := identity.ParseManifest(encoded)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	// An earlier call may have recorded a manifest that this node lacks, and failed before its answer.
	result, err := exchange.router.QueryCatalog(router.WithLargeResult(ctx), exchange.newCatalogQuery())
	if err != nil {
		return nil, err
	}
	if err := exchange.adoptManifest(result.Manifest, identity.ParseGzipManifest); err != nil {
		return nil, apierror.New(apierror.Unavailable, "node %d: the catalog's manifest: %v", exchange.nodeID, err)
	}
	for {
		current := exchange.getManifest()
		if err := exchange.verifyPublication(current, offered); errors.Is(err, identity.ErrForkedChain) {
			return nil, apierror.New(apierror.Conflict, "%v: draft the change again", err)
		} else if err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "%v", err)
		}
		next := selectNextStep(current, offered)
		if next.Sequence > current.Sequence {
			if err := exchange.checkAvailableMajorities(ctx, current, next); err != nil {
				return nil, err
			}
			if err := checkStep(ctx, current, next); err != nil {
				return nil, err
			}
		}
		if err := exchange.recordManifest(ctx, next); err != nil {
			return nil, err
		}
		saveErr := cmp.Or(exchange.follower.Files.AdoptManifest(next), exchange.saveCopy())
		// Adopting the manifest may close the caller's connection, which must not stop the publication.
		unconfirmedIDs := exchange.exchangeWithAllPeers(context.WithoutCancel(ctx))
		if saveErr != nil {
			return nil, apierror.New(apierror.Unavailable, "node %d: %v", exchange.nodeID, saveErr)
		}
		if next == offered {
			return &pomonav1.PublishManifestResponse{Sequence: exchange.getManifest().Sequence, UnconfirmedNodeIds: unconfirmedIDs}, nil
		}
	}
}

// selectNextStep returns the newest manifest of offered's chain that lacks at most f trustees of each one from current on.
// A round may commit under any of those until the step is in force, and then keeps f + 1 of its 2f + 1 signers.
func selectNextStep(current, offered *identity.Manifest) *identity.Manifest {
	for candidate := range offered.IterateChain() {
		isSafe := true
		for earlier := range candidate.IterateChain() {
			if earlier.Sequence >= current.Sequence && candidate.CountRemovedTrustees(earlier) > earlier.GetMaxFaultyTrusteeCount() {
				isSafe = false
			}
		}
		if isSafe {
			return candidate
		}
	}
	panic("the first manifest removes no trustee")
}

// recordManifest stores manifest in the catalog, which publishes it.
func (exchange *Exchange) recordManifest(ctx context.Context, manifest *identity.Manifest) error {
	record := &statev1.RecordManifest{Digests: make([][]byte, manifest.Sequence), Manifest: manifest.EncodeGzip()}
	for link := range manifest.IterateChain() {
		digest := link.GetDigest()
		record.Digests[link.Sequence-1] = digest[:]
	}
	command := &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_RecordManifest{RecordManifest: record}}
	_, conflict := exchange.router.ProposeToCatalog(ctx, command)
	if apierror.GetReason(conflict) != apierror.Conflict {
		return conflict
	}
	// Version 2 recorded the digest of a publication that then failed. That digest may be replaced if no node has its manifest.
	unconfirmedIDs := exchange.exchangeWithAllPeers(ctx)
	if _, err := exchange.getManifest().SelectNewer(manifest); err != nil {
		return conflict
	}
	if len(unconfirmedIDs) > 0 {
		return apierror.New(apierror.Conflict, "another manifest is recorded, and nodes %v, which did not answer, may have adopted it: "+
			"start or remove them, and publish again", unconfirmedIDs)
	}
	record.ReplacesUnconfirmed = true
	_, err := exchange.router.ProposeToCatalog(ctx, command)
	return err
}

// exchangeWithAllPeers returns the IDs of the nodes that did not confirm, in ascending order.
func (exchange *Exchange) exchangeWithAllPeers(ctx context.Context) (unconfirmedIDs []uint64) {
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	var mutex sync.Mutex
	exchange.router.CallEachPeer(func(peer *router.Peer) {
		if exchange.exchangeWithPeer(ctx, peer) != nil {
			mutex.Lock()
			defer mutex.Unlock()
			unconfirmedIDs = append(unconfirmedIDs, peer.NodeID)
		}
	})
	slices.Sort(unconfirmedIDs)
	return unconfirmedIDs
}

func (exchange *Exchange) verifyPublication(current, offered *identity.Manifest) error {
	newer, forkErr := current.SelectNewer(offered)
	_, committeeErr := secagg.NewCommittee(offered)
	if err := cmp.Or(forkErr, committeeErr); err != nil {
		return err
	}
	// So no publication stops the consortium's ledger, and none succeeds at a second ledger, where nobody would fetch it.
	if err := ledgeridentity.CheckManifest(exchange.placements.GetPlacement(), newer); err != nil || newer == current {
		return err
	}
	for link := range offered.IterateChain() {
		if link.Sequence <= current.Sequence {
			break
		}
		if !bytes.Equal(link.OperatorCA, current.OperatorCA) {
			return fmt.Errorf("manifest %d replaces operator_ca, so every party would refuse the ledger before it could fetch it: "+
				"each must run 'pomona manifest pin' instead", link.Sequence)
		}
	}
	return cmp.Or(offered.CheckDraftAges(current.Sequence, time.Now()),
		CheckMajorities(exchange.placements.GetPlacement().Groups, current, offered))
}
