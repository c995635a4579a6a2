package decision

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// This file has the stored layout of the audit and access records. The rest of the package sees serialized AuditRecords
// by position and by subject, and serialized TransactionAccessRecords by sequence number. It reads none that is dropped.

func makeHistoryKey(position uint64) []byte {
	return statestore.AppendIntegerKey([]byte{historyPrefix}, position)
}

func makeSubjectIndexKey(named subject) []byte {
	return bytes.Clone(appendSubjectKey(append(make([]byte, 0, usualKeyCapacity), subjectIndexPrefix), named))
}

func makeAccessKey(sequence uint64) []byte {
	return statestore.AppendIntegerKey([]byte{accessPrefix}, sequence)
}

// appendHistory chains record to the history, and makes it its subject's latest.
func (group *Group) appendHistory(record *pomonav1.AuditRecord) {
	record.Position, record.PreviousSha256 = group.historyLength, group.historyHeadSHA256
	encoded := statestore.Marshal(record)
	historyKey := makeHistoryKey(record.Position)
	group.store.Set(historyKey, encoded)
	group.store.Set(makeSubjectIndexKey(record.Outcome), historyKey)
	group.recentSubjects.addRecord(record)
	hash := sha256.Sum256(encoded)
	group.historyLength, group.historyHeadSHA256 = record.Position+1, hash[:]
}

func (group *Group) storeAccessRecord(sequence uint64, record *statev1.TransactionAccessRecord) {
	group.store.Set(makeAccessKey(sequence), statestore.Marshal(record))
}

func (group *Group) readRecord(position uint64) []byte {
	return group.mustGet(makeHistoryKey(position))
}

// findRecord returns the latest record whose subject is named.
func (group *Group) findRecord(named subject) (encoded []byte, found bool) {
	historyKey, found := group.store.Get(makeSubjectIndexKey(named))
	if !found {
		return nil, false
	}
	return group.mustGet(historyKey), true
}

// scanRecords visits the audit records in [first, end), until visit returns false.
func (group *Group) scanRecords(first, end uint64, visit func(encoded []byte) bool) {
	group.store.Scan(makeHistoryKey(first), makeHistoryKey(max(first, end)), func(_, encoded []byte) bool { return visit(encoded) })
}

// scanAttemptRecords visits the latest record of each of a study's attempts from first on, in order of round and attempt.
func (group *Group) scanAttemptRecords(first *pomonav1.AttemptID, visit func(encoded []byte) bool) {
	end := statestore.GetPrefixEnd(appendAttemptPrefix([]byte{subjectIndexPrefix}, first.Study))
	group.store.Scan(makeSubjectIndexKey(MakeAttemptSubject(first)), end, func(_, historyKey []byte) bool {
		return visit(group.mustGet(historyKey))
	})
}

// scanAccessRecords visits the access records in [first, end), until visit returns false.
func (group *Group) scanAccessRecords(first, end uint64, visit func(sequence uint64, encoded []byte) bool) {
	group.store.Scan(makeAccessKey(first), makeAccessKey(max(first, end)), func(key, encoded []byte) bool {
		return visit(binary.BigEndian.Uint64(key[1:]), encoded)
	})
}

// deleteRecords takes the oldest stored audit records. A subject whose latest record is among them is forgotten.
func (group *Group) deleteRecords(records []*pomonav1.AuditRecord) {
	for _, record := range records {
		historyKey, indexKey := makeHistoryKey(record.Position), makeSubjectIndexKey(record.Outcome)
		if latestKey, _ := group.store.Get(indexKey); bytes.Equal(latestKey, historyKey) {
			group.store.Delete(indexKey)
		}
		group.store.Delete(historyKey)
	}
}

// deleteAccessRecords takes the sequence numbers of the oldest stored access records.
func (group *Group) deleteAccessRecords(sequences []uint64) {
	for _, sequence := range sequences {
		group.store.Delete(makeAccessKey(sequence))
	}
}
