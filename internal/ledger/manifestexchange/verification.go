package manifestexchange

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// An earlier release kept no manifest in the data directory. So after an upgrade, a node's manifest is unverified: its
// file may have been replaced by an earlier one. It is verified once a peer with a verified one has answered, as each of
// an earlier release counts, or once the catalog has no later digest. Until then the node writes no copy.

const (
	verificationInterval = 100 * time.Millisecond
	isolationInterval    = 250 * time.Millisecond
	catalogQueryTimeout  = 5 * time.Second
)

func (exchange *Exchange) isVerified() bool { return exchange.refusal.Load() == nil }

func (exchange *Exchange) markVerified() error {
	exchange.refusal.Store(nil)
	return exchange.saveCopy()
}

// verifyWithCatalog returns once the manifest is verified, or ctx ends.
func (exchange *Exchange) verifyWithCatalog(ctx context.Context) {
	for refusal := exchange.refusal.Load(); refusal != nil; refusal = exchange.refusal.Load() {
		queryCtx, cancel := context.WithTimeout(ctx, catalogQueryTimeout)
		result, err := exchange.router.QueryCatalog(router.WithLargeResult(queryCtx), exchange.newCatalogQuery())
		cancel()
		if err == nil {
			// The polls report a manifest that cannot be adopted or saved.
			_ = exchange.adoptManifest(result.Manifest, identity.ParseGzipManifest)
			current := exchange.getManifest()
			if uint64(len(result.ManifestDigests)) <= current.Sequence {
				_ = exchange.markVerified()
				return
			}
			exchange.refusal.CompareAndSwap(refusal, new(fmt.Sprintf("the catalog records manifest %d, and the node has manifest %d, "+
				"which may lack revocations. Run 'pomona manifest pin --in-force' with a hospital's file on a ledger node or, if that "+
				"publication failed, 'pomona manifest publish'", len(result.ManifestDigests), current.Sequence)))
		}
		if transport.Sleep(ctx, verificationInterval) != nil {
			return
		}
	}
}

// checkIsolation records whether the node may be missing a publication, because it reaches no group's leader. The isolation
// ends once the node has reached one, and has then asked its peers. It returns at that point, or when ctx ends.
func (exchange *Exchange) checkIsolation(ctx context.Context) error {
	exchange.updateIsolation(ctx, &exchange.isIsolated, exchange.quorum.CheckQuorum)
	return nil
}

// checkCatalogIsolation is checkIsolation for the catalog's leader, which publishes without any other group.
func (exchange *Exchange) checkCatalogIsolation(ctx context.Context) error {
	exchange.updateIsolation(ctx, &exchange.isIsolatedFromCatalog, exchange.quorum.CheckCatalogQuorum)
	return nil
}

func (exchange *Exchange) updateIsolation(ctx context.Context, isIsolated *atomic.Bool, checkQuorum func(context.Context) error) {
	for ctx.Err() == nil && checkQuorum(ctx) != nil {
		isIsolated.Store(true)
		_ = transport.Sleep(ctx, isolationInterval)
	}
	if isIsolated.Load() && ctx.Err() == nil {
		exchange.exchangeWithAllPeers(ctx)
		isIsolated.Store(ctx.Err() != nil)
	}
}
