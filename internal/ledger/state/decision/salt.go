package decision

import (
	"bytes"
	"crypto/sha256"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// An audit record has three digests that depend on patients. Hospitals read the
// log, and could find the patient of a small transaction by hashing every
// candidate. So each digest is salted before it enters the history:
//
//	salt   = the first 16 bytes of SHA-256(the group's secret key, subject key)
//	stored = SHA-256(salt, digest)
//
// From cluster version 4, a record has only the first 16 bytes of the two digests by which retries are recognized.
// They are a fifth of a sealed transaction, and a caller who lacks the salt cannot search for a collision.
//
// The salt is derived, so it costs no storage, and it is truncated, so it cannot
// be extended into another subject's.
//
// The records that precede the key have no salt, and the hash chain forbids
// changing them. They form a restricted prefix, which only auditors read. The hash
// of such a record confirms a guess as well as its digests do, so the prefix ends
// with a separator record, whose secret content hides the hashes before it.
const (
	// SaltKeySize is the length of SetSaltKey.key.
	SaltKeySize = 32
	saltSize    = 16

	shortDigestSize = 16

	separatorReason = restorerecord.SeparatorReason
)

func (group *Group) setSaltKey(command *statev1.SetSaltKey) *statev1.DecisionResult {
	if len(command.Key) != SaltKeySize {
		return reject(apierror.InvalidArgument, "key has %d bytes, expected %d", len(command.Key), SaltKeySize)
	}
	if group.salt == nil {
		group.salt = &statev1.SaltRecord{Key: command.Key, UnsaltedCount: group.historyLength}
		if group.historyLength > 0 {
			group.restrictHistory()
		}
	}
	return &statev1.DecisionResult{}
}

// restrictHistory appends a separator, and extends the restricted prefix over it.
func (group *Group) restrictHistory() {
	outcome := &pomonav1.Outcome{State: stateAborted, Reason: separatorReason}
	group.appendHistory(&pomonav1.AuditRecord{Outcome: outcome, RequestDigest: group.deriveSalt(outcome)})
	group.salt.RestrictedCount = group.historyLength
}

// appendRoundEnd appends the record that ends a charged round. It has the position and the digests of its commit, which
// may precede the key. Before version 3 it then keeps them unsalted, which restricts every record up to it.
func (group *Group) appendRoundEnd(record *pomonav1.AuditRecord) {
	switch {
	case record.Position >= group.salt.GetUnsaltedCount():
		group.appendHistory(record)
	case group.hasThirdVersion():
		group.appendHistory(group.saltDigests(record))
	default:
		group.appendHistory(record)
		group.restrictHistory()
	}
}

func (group *Group) deriveSalt(named subject) []byte {
	return hashConcatenation(group.salt.GetKey(), appendSubjectKey(make([]byte, 0, usualKeyCapacity), named))[:saltSize]
}

func hashConcatenation(first, second []byte) []byte {
	var buffer [2 * sha256.BlockSize]byte
	hash := sha256.Sum256(append(append(buffer[:0], first...), second...))
	return hash[:]
}

// saltDigests modifies and returns record. It changes nothing before the key is set.
func (group *Group) saltDigests(record *pomonav1.AuditRecord) *pomonav1.AuditRecord {
	if group.salt == nil {
		return record
	}
	salt := group.deriveSalt(record.Outcome)
	for _, digest := range []*[]byte{&record.RequestDigest, &record.CommitDigest, &record.Outcome.ChargesSha256} {
		if len(*digest) > 0 {
			*digest = hashConcatenation(salt, *digest)
		}
	}
	size := group.getRequestDigestSize()
	record.RequestDigest = record.RequestDigest[:min(len(record.RequestDigest), size)]
	record.CommitDigest = record.CommitDigest[:min(len(record.CommitDigest), size)]
	return record
}

// getRequestDigestSize returns the length of a new record's request_digest and commit_digest.
func (group *Group) getRequestDigestSize() int {
	if group.versionCache.HasEntered(group.store, clusterversion.Fourth) {
		return shortDigestSize
	}
	return sha256.Size
}

func (group *Group) deriveSalts(query *statev1.DeriveSalts) *statev1.DecisionResult {
	response := &pomonav1.ListAuditRecordsResponse{}
	for _, outcome := range query.Outcomes {
		response.Salts = append(response.Salts, group.deriveSalt(outcome))
	}
	return &statev1.DecisionResult{AuditRecords: response}
}

// matchesDigest reports whether storedDigest is of the request with requestDigest.
// storedDigest has no salt while named is undecided, or if it was decided before the key was set.
func (group *Group) matchesDigest(named subject, storedDigest, requestDigest []byte) bool {
	if bytes.Equal(storedDigest, requestDigest) || group.salt != nil && len(storedDigest) >= shortDigestSize &&
		bytes.HasPrefix(hashConcatenation(group.deriveSalt(named), requestDigest), storedDigest) {
		return true
	}
	redacted := group.makeRedactedID(named)
	return redacted != nil && group.matchesDigest(MakeTransactionSubject(redacted), storedDigest, requestDigest)
}

// listUnrestrictedRecords is listAuditRecords for a caller who is not an auditor.
func (group *Group) listUnrestrictedRecords(query *pomonav1.ListAuditRecordsRequest) *statev1.DecisionResult {
	if query == nil || group.salt == nil {
		return reject(apierror.InvalidArgument, "request is missing, or decision group %d has no salt key", group.id)
	}
	restrictedCount := group.salt.RestrictedCount
	if query.IncludeSalts {
		return reject(apierror.PermissionDenied, "include_salts is true, which requires role auditor")
	}
	if query.FirstPosition < restrictedCount && !query.SkipRestricted {
		return reject(apierror.PermissionDenied,
			"first_position is %d, and only auditors read the records before %d, whose digests have no salt: "+
				"set skip_restricted, or upgrade pomona", query.FirstPosition, restrictedCount)
	}
	return group.listAuditRecords(query, restrictedCount)
}
