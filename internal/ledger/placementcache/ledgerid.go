package placementcache

import (
	"fmt"
	"net/http"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// GetLedgerID returns zero if the node knows no ID yet.
func (cache *Cache) GetLedgerID() identity.LedgerID {
	return identity.LedgerID(cache.GetPlacement().LedgerId)
}

// SetLedgerHeader adds this node's ledger ID, if it knows one, to the header of a request to a peer.
func (cache *Cache) SetLedgerHeader(header http.Header) {
	transport.SetLedgerHeader(header, cache.GetLedgerID())
}

// CheckLedgerHeader fails if both the sender and this node know a ledger ID, and they differ.
func (cache *Cache) CheckLedgerHeader(header http.Header) error {
	return transport.CheckLedgerHeader(header, cache.GetLedgerID())
}

// isNewer fails for a later version of another ledger. The first version gets its ID without a new number.
func isNewer(candidate, current *statev1.Placement) (bool, error) {
	if candidate.GetVersion() <= current.Version {
		return candidate.GetVersion() == current.Version && current.LedgerId == 0 && candidate.GetLedgerId() != 0, nil
	}
	if current.LedgerId != 0 && candidate.LedgerId != current.LedgerId {
		return false, fmt.Errorf("placement version %d belongs to ledger %s, expected ledger %s",
			candidate.Version, identity.LedgerID(candidate.LedgerId), identity.LedgerID(current.LedgerId))
	}
	return true, nil
}
