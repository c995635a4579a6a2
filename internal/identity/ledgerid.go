package identity

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// LedgerID distinguishes the ledgers of one deployment. It is random, and a restore keeps it. Zero is no ledger.
type LedgerID uint64

// NewLedgerID returns a random ID that is not zero.
func NewLedgerID() LedgerID { return LedgerID(1 + rand.Uint64N(math.MaxUint64)) }

// String returns the ID as 16 hexadecimal digits. Every request's header needs them, so it avoids package fmt.
func (id LedgerID) String() string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(nil, uint64(id)))
}

// A manifest names its ledger in an element of Revocations, whose principal is ledgerEntryPrefix and the ID.
//
// Version 3 refuses a manifest with an unknown field, so with a field of its own, every hospital that has not upgraded would
// miss all later revocations. It takes this entry for the revocation of an operator whom nobody has certified. So it verifies,
// signs and passes on such a manifest, and keeps the entry in the successors that it drafts.
const ledgerEntryPrefix = string(RoleOperator) + "/all-ledgers-except-"

// getLedgerID returns zero for an ordinary revocation.
func (revocation Revocation) getLedgerID() LedgerID {
	digits, hasPrefix := strings.CutPrefix(revocation.Principal, ledgerEntryPrefix)
	if !hasPrefix || revocation.Key != (SigningPublicKey{}) {
		return 0
	}
	id, err := strconv.ParseUint(digits, 16, 64)
	if err != nil || LedgerID(id).String() != digits {
		return 0
	}
	return LedgerID(id)
}

// NameLedger makes the content name the ledger with this ID, in place of any other.
func (content *ManifestContent) NameLedger(id LedgerID) {
	content.Revocations = append(
		slices.DeleteFunc(content.Revocations, func(revocation Revocation) bool { return revocation.getLedgerID() != 0 }),
		Revocation{Principal: ledgerEntryPrefix + id.String()})
}

// GetLedgerID returns the ledger that the draft names in its last such entry. A draft without one names its predecessor's,
// so no successor makes the chain name none again.
func (draft *Draft) GetLedgerID() LedgerID {
	for _, revocation := range slices.Backward(draft.Revocations) {
		if id := revocation.getLedgerID(); id != 0 {
			return id
		}
	}
	return draft.Previous.GetLedgerID()
}

// IsReplacingLedger reports whether the predecessor names a ledger, and the draft another one.
func (draft *Draft) IsReplacingLedger() bool {
	previousID := draft.Previous.GetLedgerID()
	return previousID != 0 && draft.GetLedgerID() != previousID
}

// GetLedgerID returns the only ledger that may serve under the manifest, or zero if it names none. manifest may be nil.
func (manifest *Manifest) GetLedgerID() LedgerID {
	if manifest == nil {
		return 0
	}
	return manifest.ledgerID
}

// GetFirstLedgerID returns the ledger that the chain's first manifest names. Only that of a [Deployment] names one, because
// the ledger of a real consortium is created afterwards.
func (manifest *Manifest) GetFirstLedgerID() (id LedgerID) {
	for link := range manifest.IterateChain() {
		id = link.ledgerID
	}
	return id
}
