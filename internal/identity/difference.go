package identity

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// Change is one line of the difference between a draft and its predecessor.
type Change struct {
	// Action is "add", "remove", "replace", "revoke" or "reinstate".
	Action string `json:"action"`
	Party  string `json:"party"`
	Detail string `json:"detail"`
}

// DescribeEntry returns the party's name, and a description with a fingerprint that covers its keys.
func (entry Entry) DescribeEntry() (party, detail string) {
	switch {
	case entry.Hospital != nil:
		return formatHospitalParty(entry.Hospital.Name), "authority " + FormatFingerprint(entry.Hospital.CA)
	case entry.Trustee != nil:
		detail = "keys " + FormatFingerprint(slices.Concat(entry.Trustee.SigningKey[:], entry.Trustee.ExchangeKey[:]))
		if len(entry.Trustee.Addresses) > 0 {
			detail += " at " + strings.Join(entry.Trustee.Addresses, ", ")
		}
		return entry.Trustee.GetPrincipal().String(), detail
	}
	return string(RoleOperator), "authority " + FormatFingerprint(entry.OperatorCA)
}

// FormatFingerprint returns 128 bits of the SHA-256 hash, which resist a second preimage.
func FormatFingerprint(data []byte) string {
	hash := sha256.Sum256(data)
	return fmt.Sprintf("%x", hash[:16])
}

// listAdditions returns the changes that would build content, which names ledgerID, from nothing.
func (content *ManifestContent) listAdditions(ledgerID LedgerID) []Change {
	entries := []Entry{{OperatorCA: content.OperatorCA}}
	for _, hospital := range content.Hospitals {
		entries = append(entries, Entry{Hospital: &hospital})
	}
	for _, trustee := range content.Trustees {
		entries = append(entries, Entry{Trustee: &trustee})
	}
	var changes []Change
	for _, entry := range entries {
		party, detail := entry.DescribeEntry()
		changes = append(changes, Change{"add", party, detail})
	}
	if ledgerID != 0 {
		changes = append(changes, Change{"add", string(RoleLedger), "ID " + ledgerID.String()})
	}
	for _, revocation := range content.Revocations {
		if revocation.getLedgerID() != 0 {
			continue
		}
		detail := "every certificate"
		if revocation.Key != (SigningPublicKey{}) {
			detail = "key " + FormatFingerprint(revocation.Key[:])
		}
		changes = append(changes, Change{"revoke", revocation.Principal, detail})
	}
	return changes
}

// ListChanges returns every difference in parties, ledger and revocations from the predecessor.
func (draft *Draft) ListChanges() []Change {
	after := draft.listAdditions(draft.GetLedgerID())
	if draft.Previous == nil {
		return after
	}
	before := draft.Previous.listAdditions(draft.Previous.ledgerID)
	changes := slices.DeleteFunc(slices.Clone(after), func(change Change) bool { return slices.Contains(before, change) })
	for _, old := range before {
		index := slices.IndexFunc(changes, func(change Change) bool { return change.Action == "add" && change.Party == old.Party })
		switch {
		case slices.Contains(after, old):
		case old.Action == "revoke":
			changes = append(changes, Change{"reinstate", old.Party, old.Detail})
		case index >= 0:
			changes[index] = Change{"replace", old.Party, changes[index].Detail + ", was " + old.Detail}
		default:
			changes = append(changes, Change{"remove", old.Party, old.Detail})
		}
	}
	return changes
}
