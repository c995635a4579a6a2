package decision

import (
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// From cluster version 5, the key of a dropped record never opens another transaction. If the key's time is enough to refuse it,
// the group stores nothing. Otherwise it remembers the digest of the record's ID, which may be redacted, for good.
//
//	"k" digest:20   one byte
//
// Version 4 remembered no key, so the sealer reads its dropped records from the archive, newest first, and proposes RememberKeys.
// Until it has read all, the coordinator searches the archive before an opening.
const droppedKeyPrefix = 'k'

// IsKeyOlder reports whether key has a time, and that is before minTimeUnixMs. Zero stands for no bound.
func IsKeyOlder(key string, minTimeUnixMs int64) bool {
	if minTimeUnixMs == 0 {
		return false
	}
	timeUnixMs, hasTime := parseKeyTime(key)
	return hasTime && timeUnixMs < minTimeUnixMs
}

func makeDroppedKey(digest []byte) []byte { return append([]byte{droppedKeyPrefix}, digest...) }

// rememberDroppedKeys follows the update of min_key_time_unix_ms for records.
func (group *Group) rememberDroppedKeys(records []*pomonav1.AuditRecord) {
	for _, record := range records {
		if id := record.Outcome.GetTransaction(); id != nil && !group.isRefusedByTime(id.Key) {
			group.store.Set(makeDroppedKey(HashTransactionID(id)), []byte{1})
		}
	}
	group.sealed.RememberedCount += uint64(len(records))
}

// CountForgottenRecords returns the position before which the keys of dropped records are not remembered yet.
func CountForgottenRecords(sealed *statev1.SealedHistory) uint64 {
	return sealed.GetDroppedPosition() - sealed.GetRememberedCount()
}

func (group *Group) rememberKeys(command *statev1.RememberKeys) *statev1.DecisionResult {
	if endPosition := CountForgottenRecords(group.sealed); command.EndPosition != endPosition || command.FirstPosition > endPosition {
		return reject(apierror.Stale, "first_position is %d and end_position %d, expected a range that ends at %d",
			command.FirstPosition, command.EndPosition, endPosition)
	}
	for _, digest := range command.KeyDigests {
		if len(digest) != len(transactionDigest{}) {
			return reject(apierror.InvalidArgument, "key_digests has one of %d bytes, expected %d", len(digest), len(transactionDigest{}))
		}
	}
	for _, digest := range command.KeyDigests {
		group.store.Set(makeDroppedKey(digest), []byte{1})
	}
	group.sealed.RememberedCount += command.EndPosition - command.FirstPosition
	group.store.Set([]byte(sealedHistoryKey), statestore.Marshal(group.sealed))
	return &statev1.DecisionResult{}
}

// isKeyRemembered reports whether the group has stored the digest of id, or that of its redacted form.
func (group *Group) isKeyRemembered(id *pomonav1.TransactionID) bool {
	if group.sealed.RememberedCount == 0 {
		return false
	}
	_, found := group.store.Get(makeDroppedKey(HashTransactionID(id)))
	if redacted := group.makeRedactedID(MakeTransactionSubject(id)); redacted != nil && !found {
		_, found = group.store.Get(makeDroppedKey(HashTransactionID(redacted)))
	}
	return found
}
