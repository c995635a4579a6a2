package ledgerclient

import (
	"fmt"
	"net/http"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// pinHeader has the caller's pinned ledger in a request, and the node's ledger in the response if the two differ. The node
// compares them, so that a refused call has no effect. Earlier releases ignore the header.
const pinHeader = "Pomona-Pinned-Ledger"

// CheckPin returns an error if a node of ledger must not serve a request. Otherwise it tells the caller of a ledger that is new to
// it, if hasPolicy. A ledger without a policy has charged nobody, so its operator may still start over.
func CheckPin(ledger identity.LedgerIdentity, hasPolicy bool, requestHeader, responseHeader http.Header) error {
	text := requestHeader.Get(pinHeader)
	if text == "" {
		return nil
	}
	pinned, err := identity.ParseLedgerIdentity(text)
	if err != nil {
		return err
	}
	if !ledger.CanServe(pinned) {
		return fmt.Errorf("the caller has used ledger %s, and this is ledger %s, which lacks its charges and is no later restore. "+
			"Correct ledger_addresses. Only if the former never charged a patient and is destroyed, delete the file *%s beside the "+
			"caller's manifest, and restart the caller. With the Go library's ParseDeployment, that is the hidden file .*%[3]s in "+
			"AccountDirectory, or else ReceiptDirectory, or else pomona in the user's configuration directory",
			pinned, ledger, identity.LedgerPinSuffix)
	}
	if hasPolicy && ledger.SelectPinned(pinned) != pinned {
		responseHeader.Set(pinHeader, ledger.String())
	}
	return nil
}

func adoptAnsweringLedger(pin *identity.LedgerPin, responseHeader http.Header) {
	if text := responseHeader.Get(pinHeader); text != "" {
		if ledger, err := identity.ParseLedgerIdentity(text); err == nil {
			pin.AdoptLedger(ledger)
		}
	}
}
