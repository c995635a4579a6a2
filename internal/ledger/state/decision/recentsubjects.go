package decision

import (
	"hash/crc32"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// Nearly every key of a direct transaction is new, and showing that takes a search of each level of the disk. The
// coordinator has made that search in its own replica, and its opening says how long the history was. So the replicas
// only need to exclude the few records since. No result and no stored byte depends on this file.

// recentSubjects bounds the position of each subject's latest record, among those that were appended since the group was opened.
type recentSubjects struct {
	firstPosition uint64
	// endPositions has, for each hash of a subject's key, one more than the highest position of such a record.
	endPositions [1 << 12]uint64
}

func (recent *recentSubjects) getEndPosition(named subject) *uint64 {
	hash := crc32.ChecksumIEEE(appendSubjectKey(make([]byte, 0, usualKeyCapacity), named))
	return &recent.endPositions[hash%uint32(len(recent.endPositions))]
}

func (recent *recentSubjects) addRecord(record *pomonav1.AuditRecord) {
	*recent.getEndPosition(record.Outcome) = record.Position + 1
}

// mayHaveRecord reports whether a record of named may have a position from firstPosition on.
func (recent *recentSubjects) mayHaveRecord(named subject, firstPosition uint64) bool {
	return firstPosition < recent.firstPosition || *recent.getEndPosition(named) > firstPosition
}

// SearchTransaction reports whether the group has the transaction, a record of it or its digest. If not, the caller may pass
// searchedRecordCount to a GrantedOpening.
func (group *Group) SearchTransaction(id *pomonav1.TransactionID) (searchedRecordCount uint64, found bool) {
	_, found = group.findTransaction(MakeTransactionSubject(id))
	if found = found || group.isKeyRemembered(id); CountForgottenRecords(group.sealed) > 0 {
		// The search has missed these records, and RememberKeys may add the key before its opening is applied.
		return 0, found
	}
	return group.historyLength, found
}

// isKnownToBeNew reports, without reading the store, that [Group.SearchTransaction] would not find named. The
// first searchedRecordCount records must include none of named.
func (group *Group) isKnownToBeNew(named subject, searchedRecordCount uint64) bool {
	if group.transactions.Get(makeSubjectKey(named)) != nil || group.recentSubjects.mayHaveRecord(named, searchedRecordCount) {
		return false
	}
	redacted := group.makeRedactedID(named)
	return redacted == nil || !group.recentSubjects.mayHaveRecord(MakeTransactionSubject(redacted), searchedRecordCount)
}
