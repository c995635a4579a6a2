package decision

import (
	"encoding/hex"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// Every hospital reads the history, and nothing tells a hash from the token of a patient who may enroll later. So from
// cluster version 3, the record of a transaction whose key has the form of a token has a redacted key instead:
//
//	"redacted:" hex(the first 16 bytes of SHA-256(the group's secret key, "k", subject key))
//
// The record is indexed and salted by that key, so a restore needs only the record and the group's secret key.
const redactedKeyPrefix = "redacted:"

// IsRedactedKey reports whether key has the form of a redacted one, and so could name another transaction's record.
func IsRedactedKey(key string) bool {
	digest, hasPrefix := strings.CutPrefix(key, redactedKeyPrefix)
	return hasPrefix && len(digest) == 2*saltSize && strings.Trim(digest, "0123456789abcdef") == ""
}

// hasTokenForm must not change for any key, because stored commands and records depend on it.
func hasTokenForm(key string) bool { return len(patient.FindTokens(key)) > 0 }

// makeRedactedID returns nil unless named is a transaction whose key has the form of a token.
func (group *Group) makeRedactedID(named subject) *pomonav1.TransactionID {
	id := named.GetTransaction()
	if group.salt == nil || !hasTokenForm(id.GetKey()) {
		return nil
	}
	digest := hashConcatenation(group.salt.Key, appendSubjectKey([]byte{'k'}, named))[:saltSize]
	return &pomonav1.TransactionID{Hospital: id.Hospital, Key: redactedKeyPrefix + hex.EncodeToString(digest)}
}

// redactKey replaces the subject of outcome with the one that its record has.
func (group *Group) redactKey(outcome *pomonav1.Outcome) {
	if redacted := group.makeRedactedID(outcome); redacted != nil && group.hasThirdVersion() {
		outcome.Subject = &pomonav1.Outcome_Transaction{Transaction: redacted}
	}
}

// findRedactedHistory tests no version, because a restore may append a redacted record to a group of version 2.
func (group *Group) findRedactedHistory(named subject) *pomonav1.AuditRecord {
	redacted := group.makeRedactedID(named)
	if redacted == nil {
		return nil
	}
	record := group.findHistory(MakeTransactionSubject(redacted))
	if record != nil {
		record.Outcome.GetTransaction().Key = named.GetTransaction().Key
	}
	return record
}

// mapRedactedSubjects returns the subject key of each undecided transaction that has a redacted one, by the latter.
func (group *Group) mapRedactedSubjects() map[string]string {
	subjectKeys := map[string]string{}
	for transaction := range group.transactions.IterateUnordered() {
		if redacted := group.makeRedactedID(transaction.Outcome); redacted != nil {
			subjectKeys[makeSubjectKey(MakeTransactionSubject(redacted))] = makeSubjectKey(transaction.Outcome)
		}
	}
	return subjectKeys
}
