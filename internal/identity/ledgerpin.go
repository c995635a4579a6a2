package identity

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// LedgerPinSuffix follows the path of a manifest file in that of the file that stores a [LedgerPin].
const LedgerPinSuffix = ".ledger"

// LedgerIdentity distinguishes the ledgers of one deployment.
type LedgerIdentity struct {
	// RestoreID is empty unless a restore created the ledger. Restore IDs sort by time.
	RestoreID string
	// LedgerID is zero if it is unknown, as it is before cluster version 3.
	LedgerID uint64
}

// String returns the ledger ID in hexadecimal, and then any restore ID after a slash.
func (ledger LedgerIdentity) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%016x/%s", ledger.LedgerID, ledger.RestoreID), "/")
}

// ParseLedgerIdentity is the inverse of [LedgerIdentity.String].
func ParseLedgerIdentity(text string) (LedgerIdentity, error) {
	digits, restoreID, isRestored := strings.Cut(text, "/")
	ledgerID, err := strconv.ParseUint(digits, 16, 64)
	if err != nil || len(digits) != 16 || isRestored && ValidateName("restore_id", restoreID) != nil {
		return LedgerIdentity{}, fmt.Errorf("ledger identity is %.100q, expected 16 hexadecimal digits and an optional /RESTORE_ID", text)
	}
	return LedgerIdentity{restoreID, ledgerID}, nil
}

// CanServe reports whether ledger may answer a caller that has used the ledger pinned. It must be the same one, or a later restore.
func (ledger LedgerIdentity) CanServe(pinned LedgerIdentity) bool {
	if ledger.RestoreID != pinned.RestoreID {
		return ledger.RestoreID > pinned.RestoreID
	}
	return ledger.LedgerID == pinned.LedgerID || ledger.LedgerID == 0 || pinned.LedgerID == 0
}

// SelectPinned returns the identity that replaces pinned after an answer from ledger.
func (ledger LedgerIdentity) SelectPinned(pinned LedgerIdentity) LedgerIdentity {
	if ledger.LedgerID != 0 && ledger.CanServe(pinned) {
		return ledger
	}
	return pinned
}

// LedgerPin is the ledger that a caller uses: the first with a policy that answered it, or a later restore. The zero value has none, and
// stores nothing. It is safe for concurrent use.
type LedgerPin struct {
	// Save, unless nil, stores an identity, and returns it or the one that another process has stored instead.
	// It must be set before the first use.
	Save func(LedgerIdentity) LedgerIdentity

	mutex  sync.Mutex // serializes the changes of pinned
	pinned atomic.Pointer[LedgerIdentity]
}

// GetLedger returns the zero value if no ledger is pinned.
func (pin *LedgerPin) GetLedger() LedgerIdentity {
	if pinned := pin.pinned.Load(); pinned != nil {
		return *pinned
	}
	return LedgerIdentity{}
}

// AdoptLedger pins offered if it is the first ledger or a later restore.
func (pin *LedgerPin) AdoptLedger(offered LedgerIdentity) {
	pin.mutex.Lock()
	defer pin.mutex.Unlock()
	if pinned := pin.GetLedger(); offered.SelectPinned(pinned) != pinned {
		if pin.Save != nil {
			offered = pin.Save(offered)
		}
		pin.pinned.Store(&offered)
	}
}
