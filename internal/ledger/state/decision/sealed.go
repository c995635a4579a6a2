package decision

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The history has three parts, oldest first:
//
//	dropped    only in the archive
//	sealed     in the archive, and in the store
//	unsealed   only in the store
//
// The last two are the window. Package history in internal/archive moves the boundaries with the commands here.
// The group deletes a record only if the command has the hash of a copy that was read back from the archive, and that
// hash equals its own. So a fault in the segments' encoding stops the deletion, and loses nothing.
//
// No command's effect on a budget depends on a dropped record. A study has its round number for good, so no attempt can be
// reopened, and the key of a transaction is refused; see droppedkey.go.

const (
	sealedHistoryKey   = "#sealed"
	droppedStudyPrefix = "#sealed/"

	// MaxDroppedCount bounds the audit records, and the access records, that one command deletes. No other command runs meanwhile.
	MaxDroppedCount = 500
	// These bound each list of a HistoryPage, which has at least one record of a nonempty range.
	maxPageRecordCount = 2048
	maxPageBytes       = 1 << 20
)

// ReadSealedHistory reads a decision group's key space.
func ReadSealedHistory(store statestore.Reader) (*statev1.SealedHistory, error) {
	sealed := &statev1.SealedHistory{}
	encoded, _ := store.Get([]byte(sealedHistoryKey))
	if err := proto.Unmarshal(encoded, sealed); err != nil {
		return nil, fmt.Errorf("decode the sealed history: %w", err)
	}
	return sealed, nil
}

func (group *Group) loadSealedHistory() (err error) {
	group.sealed, err = ReadSealedHistory(group.store)
	return err
}

// GetSealedEnd returns an object whose EndPosition and EndSequence are the first that are not sealed.
func GetSealedEnd(sealed *statev1.SealedHistory) *statev1.HistoryObject {
	if roots := sealed.GetRoots(); len(roots) > 0 {
		return roots[len(roots)-1]
	}
	return &statev1.HistoryObject{}
}

// sealHistory rejects a repeated or delayed command, whose root neither follows the roots nor is above the last ones.
func (group *Group) sealHistory(root *statev1.HistoryObject) *statev1.DecisionResult {
	if root.GetLevel() == 0 || len(root.Sha256) != sha256.Size {
		return reject(apierror.InvalidArgument, "root has level %d and a hash of %d bytes, expected an index", root.GetLevel(), len(root.GetSha256()))
	}
	roots, end := group.sealed.Roots, GetSealedEnd(group.sealed)
	keptCount := slices.IndexFunc(roots, func(other *statev1.HistoryObject) bool {
		return other.FirstPosition == root.FirstPosition && other.FirstSequence == root.FirstSequence
	})
	isValid := keptCount >= 0 && root.Level > roots[keptCount].Level && root.EndPosition == end.EndPosition && root.EndSequence == end.EndSequence
	if keptCount < 0 {
		keptCount = len(roots)
		isValid = root.FirstPosition == end.EndPosition && root.FirstPosition <= root.EndPosition && root.EndPosition <= group.historyLength &&
			root.FirstSequence == end.EndSequence && root.FirstSequence <= root.EndSequence && root.EndSequence <= group.floorSequence
	}
	if !isValid {
		return reject(apierror.Stale, "root has the positions %d to %d, and the sealed history ends at %d",
			root.FirstPosition, root.EndPosition, end.EndPosition)
	}
	group.sealed.Roots = append(roots[:keptCount], root)
	group.store.Set([]byte(sealedHistoryKey), statestore.Marshal(group.sealed))
	return &statev1.DecisionResult{}
}

// ListStoredRoots returns the last roots, of which no record is dropped.
func ListStoredRoots(sealed *statev1.SealedHistory) []*statev1.HistoryObject {
	roots := sealed.GetRoots()
	for len(roots) > 0 && (roots[0].FirstPosition < sealed.DroppedPosition || roots[0].FirstSequence < sealed.DroppedSequence) {
		roots = roots[1:]
	}
	return roots
}

func (group *Group) unsealHistory(root *statev1.HistoryObject) *statev1.DecisionResult {
	stored := ListStoredRoots(group.sealed)
	index := slices.IndexFunc(stored, func(other *statev1.HistoryObject) bool { return proto.Equal(other, root) })
	if index < 0 {
		return reject(apierror.Stale, "the root at position %d has been replaced, or has dropped records", root.GetFirstPosition())
	}
	group.sealed.Roots = group.sealed.Roots[:len(group.sealed.Roots)-len(stored)+index]
	group.store.Set([]byte(sealedHistoryKey), statestore.Marshal(group.sealed))
	return &statev1.DecisionResult{}
}

// HashAccessRecords returns DropHistory.access_sha256 for serialized records with these sequence numbers.
func HashAccessRecords(sequences []uint64, records [][]byte) []byte {
	hash := sha256.New()
	var header []byte
	for index, record := range records {
		header = binary.AppendUvarint(binary.AppendUvarint(header[:0], sequences[index]), uint64(len(record)))
		hash.Write(header)
		hash.Write(record)
	}
	return hash.Sum(nil)
}

func (group *Group) dropHistory(command *statev1.DropHistory) *statev1.DecisionResult {
	sealed, end := group.sealed, GetSealedEnd(group.sealed)
	if command.EndPosition < sealed.DroppedPosition || command.EndSequence < sealed.DroppedSequence ||
		command.EndPosition > min(end.EndPosition, sealed.DroppedPosition+MaxDroppedCount) || command.EndSequence > end.EndSequence {
		return reject(apierror.Stale, "end_position is %d and end_sequence %d, expected %d to %d and %d to %d", command.EndPosition,
			command.EndSequence, sealed.DroppedPosition, end.EndPosition, sealed.DroppedSequence, end.EndSequence)
	}
	var sequences []uint64
	var accessRecords [][]byte
	group.scanAccessRecords(sealed.DroppedSequence, command.EndSequence, func(sequence uint64, encoded []byte) bool {
		sequences, accessRecords = append(sequences, sequence), append(accessRecords, encoded)
		return len(sequences) <= MaxDroppedCount
	})
	// Each record has its predecessor's hash, so the last hash covers all of them.
	if len(sequences) > MaxDroppedCount || !bytes.Equal(command.AccessSha256, HashAccessRecords(sequences, accessRecords)) ||
		command.EndPosition > 0 && !bytes.Equal(command.LastSha256, group.hashRecord(command.EndPosition-1)) {
		return reject(apierror.Conflict, "the sealed records before position %d and sequence number %d differ from the stored ones",
			command.EndPosition, command.EndSequence)
	}

	// Every check has passed.
	if count := group.salt.GetRestrictedCount(); sealed.DroppedPosition < count && count <= command.EndPosition {
		sealed.LastRestrictedSha256 = group.hashRecord(count - 1)
	}
	var records []*pomonav1.AuditRecord
	droppedStudies := map[string]*statev1.DroppedStudy{}
	group.scanRecords(sealed.DroppedPosition, command.EndPosition, func(encoded []byte) bool {
		record := group.decodeRecord(encoded)
		if records = append(records, record); record.Outcome.GetAttempt() != nil {
			group.addDroppedAttempt(droppedStudies, record.Outcome, encoded)
		} else if id := record.Outcome.GetTransaction(); id != nil {
			keyTime, _ := parseKeyTime(id.Key)
			sealed.MinKeyTimeUnixMs = max(sealed.MinKeyTimeUnixMs, min(max(keyTime, record.Outcome.OpenTimeUnixMs), command.MaxKeyTimeUnixMs)+1)
		}
		return true
	})
	for name, dropped := range droppedStudies {
		group.store.Set([]byte(droppedStudyPrefix+name), statestore.Marshal(dropped))
	}
	if group.hasFifthVersion() {
		group.rememberDroppedKeys(records)
	}
	group.deleteRecords(records)
	group.deleteAccessRecords(sequences)
	sealed.DroppedPosition, sealed.DroppedSequence, sealed.LastDroppedSha256 = command.EndPosition, command.EndSequence, command.LastSha256
	group.store.Set([]byte(sealedHistoryKey), statestore.Marshal(sealed))
	return &statev1.DecisionResult{}
}

func (group *Group) addDroppedAttempt(droppedStudies map[string]*statev1.DroppedStudy, outcome *pomonav1.Outcome, encoded []byte) {
	attempt := outcome.GetAttempt()
	dropped := droppedStudies[attempt.Study]
	if dropped == nil {
		dropped = cmp.Or(group.readDroppedStudy(attempt.Study), &statev1.DroppedStudy{FirstTimeUnixMs: outcome.OpenTimeUnixMs})
		droppedStudies[attempt.Study] = dropped
	}
	dropped.LatestRecord, dropped.MaxRound = encoded, max(dropped.MaxRound, attempt.Round)
	if outcome.ChargedCount > 0 {
		dropped.LatestChargeTimeUnixMs = outcome.OpenTimeUnixMs
	}
}

// readDroppedStudy returns nil if no record of the study is dropped.
func (group *Group) readDroppedStudy(study string) *statev1.DroppedStudy {
	if group.sealed.DroppedPosition == 0 {
		return nil
	}
	encoded, found := group.store.Get([]byte(droppedStudyPrefix + study))
	if !found {
		return nil
	}
	dropped := new(statev1.DroppedStudy)
	if err := proto.Unmarshal(encoded, dropped); err != nil {
		panic(fmt.Sprintf("decision group %d: the dropped records' summary of study %q is corrupt: %v", group.id, study, err))
	}
	return dropped
}

// mayBeDropped reports whether a record of the study from firstRound on is dropped.
func (group *Group) mayBeDropped(study string, firstRound uint64) bool {
	dropped := group.readDroppedStudy(study)
	return dropped != nil && firstRound <= dropped.MaxRound
}

// findDroppedAttempt returns nil unless the latest dropped record of the study is of attempt.
func (group *Group) findDroppedAttempt(attempt *pomonav1.AttemptID) *pomonav1.AuditRecord {
	record := group.decodeRecord(group.readDroppedStudy(attempt.Study).GetLatestRecord())
	if !proto.Equal(record.Outcome.GetAttempt(), attempt) {
		return nil
	}
	return record
}

// parseKeyTime returns the time in a key that is a UUIDv7 of 36 characters. It must not change for any key, because
// stored commands depend on it.
func parseKeyTime(key string) (timeUnixMs int64, hasTime bool) {
	const length, version, timeShift = 36, 7, 16
	if len(key) != length {
		return 0, false
	}
	id, err := uuid.Parse(key)
	if err != nil || id.Version() != version || id.Variant() != uuid.RFC4122 {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(id[:]) >> timeShift), true
}

// checkKeyAge rejects a key that the group does not have, if its time shows that the group may have forgotten it.
func (group *Group) checkKeyAge(key string) *statev1.DecisionResult {
	if IsKeyOlder(key, group.sealed.MinKeyTimeUnixMs) {
		return reject(apierror.Stale, "key %q is a UUIDv7 from before the ledger's window of keys, so it may have been used: "+
			"read its outcome, or reserve under a new key", key)
	}
	return nil
}

// requireSealed marks and returns a result that is incomplete without the archive. The error keeps a caller that does
// not complete it from using it.
func (group *Group) requireSealed(result *statev1.DecisionResult) *statev1.DecisionResult {
	if result.Sealed == nil {
		result.Sealed = &statev1.SealedLookup{History: group.sealed}
		result.Error = apierror.NewDetail(apierror.Unavailable, "the answer needs the sealed history of decision group %d", group.id)
	}
	return result
}

func (group *Group) readHistoryPage(query *statev1.ReadHistory) *statev1.DecisionResult {
	if query.FirstPosition < min(query.EndPosition, group.sealed.DroppedPosition) ||
		query.FirstSequence < min(query.EndSequence, group.sealed.DroppedSequence) {
		return reject(apierror.Stale, "the records from position %d and sequence number %d are dropped", query.FirstPosition, query.FirstSequence)
	}
	page := &statev1.HistoryPage{Sealed: group.sealed, RecordCount: group.historyLength, FloorSequence: group.floorSequence, Queues: group.ListQueues()}
	page.HasFifthVersion = group.hasFifthVersion()
	var recordBytes, accessBytes int
	group.scanRecords(query.FirstPosition, query.EndPosition, func(encoded []byte) bool {
		page.Records, recordBytes = append(page.Records, encoded), recordBytes+len(encoded)
		return len(page.Records) < maxPageRecordCount && recordBytes < maxPageBytes
	})
	group.scanAccessRecords(query.FirstSequence, query.EndSequence, func(sequence uint64, encoded []byte) bool {
		page.Sequences, page.AccessRecords, accessBytes = append(page.Sequences, sequence), append(page.AccessRecords, encoded), accessBytes+len(encoded)
		return len(page.Sequences) < maxPageRecordCount && accessBytes < maxPageBytes
	})
	return &statev1.DecisionResult{HistoryPage: page}
}
