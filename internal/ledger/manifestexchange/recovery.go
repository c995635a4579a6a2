package manifestexchange

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// digestQueryTimeout is short, because GetManifest must answer while the catalog has no quorum.
const digestQueryTimeout = 500 * time.Millisecond

// supplierRoles may supply a missing manifest. Hospitals' other principals share a file with a new trustee, which pins a draft
// before its publication.
var supplierRoles = []identity.Role{identity.RoleOperator, identity.RoleAggregator, identity.RoleTrustee}

func newDigestQuery() *statev1.CatalogQuery {
	query := &statev1.GetManifest{KnownSequence: math.MaxUint64}
	return &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_GetManifest{GetManifest: query}}
}

// RecoverManifest adopts from request a manifest that the catalog has only the digest of, and reports whether the caller may
// have such a file. Version 2 stored no file, so the ledger loses its manifest if every node starts with an earlier one.
func (exchange *Exchange) RecoverManifest(
	ctx context.Context, role identity.Role, request *pomonav1.GetManifestRequest,
) (isMissing bool, err error) {
	current := exchange.getManifest()
	if request.KnownSequence <= current.Sequence || !slices.Contains(supplierRoles, role) {
		return false, nil
	}
	result, err := exchange.router.QueryLocalCatalog(newDigestQuery())
	if err != nil {
		queryCtx, cancel := context.WithTimeout(ctx, digestQueryTimeout)
		defer cancel()
		// The caller's next poll repeats a query that fails.
		result, _ = exchange.router.QueryCatalog(queryCtx, newDigestQuery())
	}
	if !isFileMissing(result, current) {
		return false, nil
	} else if len(request.Manifest) == 0 {
		return true, nil
	}
	offered, err := identity.ParseManifest(request.Manifest)
	if err != nil {
		return false, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	if recovered := selectRecordedManifest(current, offered, result.ManifestDigests); recovered != nil {
		if err := cmp.Or(exchange.follower.Files.AdoptManifest(recovered), exchange.saveCopy()); err != nil {
			return false, apierror.New(apierror.Unavailable, "node %d: %v", exchange.nodeID, err)
		}
		exchange.exchangeWithAllPeers(context.WithoutCancel(ctx))
	}
	return false, nil
}

// isFileMissing reports whether the catalog has a digest after both current and its stored file.
func isFileMissing(result *statev1.CatalogResult, current *identity.Manifest) bool {
	return uint64(len(result.GetManifestDigests())) > max(current.Sequence, result.GetManifestSequence())
}

// selectRecordedManifest returns the newest successor of current in offered's chain whose digest is recorded, or nil. The last
// digest may be of a publication that failed, so that manifest must remove no trustee: a removal that came into force late
// could strand a round and break the audit log.
func selectRecordedManifest(current, offered *identity.Manifest, digests [][]byte) *identity.Manifest {
	chain := slices.Collect(offered.IterateChain())
	for index, link := range chain {
		if link.Sequence <= current.Sequence {
			break
		}
		digest, recordedCount := link.GetDigest(), uint64(len(digests))
		if link.Sequence <= recordedCount && bytes.Equal(digests[link.Sequence-1], digest[:]) &&
			(link.Sequence < recordedCount || link.CountRemovedTrustees(chain[index+1]) == 0) {
			return link
		}
	}
	return nil
}

// checkRecordedDigests returns an error while the node's replica of the catalog has a digest whose manifest the node lacks.
func (exchange *Exchange) checkRecordedDigests(context.Context) error {
	result, _ := exchange.router.QueryLocalCatalog(newDigestQuery())
	if current := exchange.getManifest(); isFileMissing(result, current) {
		digests := result.ManifestDigests
		return fmt.Errorf("the catalog records manifest %d with digest %x, and this node has manifest %d: unless that publication failed, "+
			"copy its file from a hospital, and run 'pomona manifest pin --in-force' on this node",
			len(digests), digests[len(digests)-1], current.Sequence)
	}
	return nil
}
