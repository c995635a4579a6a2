package transport

import (
	"fmt"
	"net/http"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// ledgerHeader has the ledger that a request is for: a node's own, or the one that a caller's manifest names. The
// receiving node compares it, so that a refused call has no effect.
const ledgerHeader = "Pomona-Ledger"

// SetLedgerHeader restricts a request to the ledger with ledgerID, unless that is zero.
func SetLedgerHeader(header http.Header, ledgerID identity.LedgerID) {
	if ledgerID != 0 {
		header.Set(ledgerHeader, ledgerID.String())
	}
}

// CheckLedgerHeader fails if a request is for another ledger than ledgerID, unless that is zero.
func CheckLedgerHeader(header http.Header, ledgerID identity.LedgerID) error {
	if sent := header.Get(ledgerHeader); sent != "" && ledgerID != 0 && sent != ledgerID.String() {
		return fmt.Errorf("the caller belongs to ledger %.16s, expected ledger %s", sent, ledgerID)
	}
	return nil
}
