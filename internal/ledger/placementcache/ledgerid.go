package placementcache

import (
	"fmt"
	"net/http"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

// ledgerHeader has the ledger ID of the node that sends a request to a peer. Earlier releases ignore it.
const ledgerHeader = "Pomona-Ledger"

// FormatLedgerID returns the form of a placement's ledger_id in headers and messages.
func FormatLedgerID(ledgerID uint64) string { return fmt.Sprintf("%016x", ledgerID) }

// SetLedgerHeader adds this node's ledger ID, if it knows one, to the header of a request to a peer.
func (cache *Cache) SetLedgerHeader(header http.Header) {
	if ledgerID := cache.GetPlacement().LedgerId; ledgerID != 0 {
		header.Set(ledgerHeader, FormatLedgerID(ledgerID))
	}
}

// CheckLedgerHeader fails if both the sender and this node know a ledger ID, and they differ.
func (cache *Cache) CheckLedgerHeader(header http.Header) error {
	sent, ledgerID := header.Get(ledgerHeader), cache.GetPlacement().LedgerId
	if sent != "" && ledgerID != 0 && sent != FormatLedgerID(ledgerID) {
		return fmt.Errorf("the caller belongs to ledger %.16s, expected ledger %s", sent, FormatLedgerID(ledgerID))
	}
	return nil
}

// isNewer fails for a later version of another ledger. The first version gets its ID without a new number.
func isNewer(candidate, current *statev1.Placement) (bool, error) {
	if candidate.GetVersion() <= current.Version {
		return candidate.GetVersion() == current.Version && current.LedgerId == 0 && candidate.GetLedgerId() != 0, nil
	}
	if current.LedgerId != 0 && candidate.LedgerId != current.LedgerId {
		return false, fmt.Errorf("placement version %d belongs to ledger %s, expected ledger %s",
			candidate.Version, FormatLedgerID(candidate.LedgerId), FormatLedgerID(current.LedgerId))
	}
	return true, nil
}
