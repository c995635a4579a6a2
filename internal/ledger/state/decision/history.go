package decision

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// These bound one answer to ListAttempts and to ListAuditRecords.
const (
	maxListedAttemptCount = 1000
	maxListedRecordCount  = 2000
)

// appendHistory chains record to the history, and makes it its subject's
// latest. Nothing is ever removed, so a retry is unambiguous at any later time.
func (group *Group) appendHistory(record *pomonav1.AuditRecord) {
	record.Position, record.PreviousSha256 = group.historyLength, group.historyHeadSHA256
	encoded := statestore.Marshal(record)
	historyKey := makeHistoryKey(record.Position)
	group.store.Set(historyKey, encoded)
	group.store.Set(makeSubjectIndexKey(record.Outcome), historyKey)
	hash := sha256.Sum256(encoded)
	group.historyLength, group.historyHeadSHA256 = record.Position+1, hash[:]
}

// findHistory returns the latest record of named, or nil. The record has named's own key, even if the log redacts it.
func (group *Group) findHistory(named subject) *pomonav1.AuditRecord {
	historyKey, found := group.store.Get(makeSubjectIndexKey(named))
	if !found {
		return group.findRedactedHistory(named)
	}
	return group.readHistory(historyKey)
}

func (group *Group) readHistory(historyKey []byte) *pomonav1.AuditRecord {
	record := new(pomonav1.AuditRecord)
	if err := proto.Unmarshal(group.mustGet(historyKey), record); err != nil {
		panic(fmt.Sprintf("decision group %d: the history record at key %q is corrupt: %v", group.id, historyKey, err))
	}
	return record
}

func makeHistoryKey(position uint64) []byte {
	return statestore.AppendIntegerKey([]byte{historyPrefix}, position)
}

func makeSubjectIndexKey(named subject) []byte {
	return bytes.Clone(appendSubjectKey(append(make([]byte, 0, usualKeyCapacity), subjectIndexPrefix), named))
}

// findTransaction returns the transaction of named. A decided one has only its
// outcome and request digest, and no reservation.
func (group *Group) findTransaction(named subject) (*statev1.TransactionRecord, bool) {
	if transaction := group.transactions.Get(makeSubjectKey(named)); transaction != nil {
		return transaction, true
	}
	record := group.findHistory(named)
	return &statev1.TransactionRecord{Outcome: record.GetOutcome(), RequestDigest: record.GetRequestDigest()}, record != nil
}

func describeTransaction(transaction *statev1.TransactionRecord) *statev1.DecisionResult {
	return &statev1.DecisionResult{Outcome: transaction.Outcome, Reservation: transaction.Reservation}
}

func (group *Group) getOutcome(named *statev1.Subject) *statev1.DecisionResult {
	transaction, found := group.findTransaction(named)
	if !found {
		return group.rejectEnded(named)
	}
	return describeTransaction(transaction)
}

// rejectEnded explains why named is not undecided, and gives its outcome if it has one.
func (group *Group) rejectEnded(named subject) *statev1.DecisionResult {
	record := group.findHistory(named)
	if record == nil {
		return reject(apierror.NotFound, "%s does not exist", describeSubject(named))
	}
	result := reject(apierror.Stale, "%s", DescribeEnd(record.Outcome))
	result.Outcome = record.Outcome
	return result
}

func (group *Group) listAttempts(query *pomonav1.ListAttemptsRequest) *statev1.DecisionResult {
	study, rejection := group.findStudy(query.Study)
	if rejection != nil {
		return rejection
	}
	limit := clampLimit(query.Limit, maxListedAttemptCount)
	first := MakeAttemptSubject(&pomonav1.AttemptID{Study: query.Study, Round: query.FirstRound, Attempt: query.FirstAttempt})
	end := statestore.GetPrefixEnd(appendAttemptPrefix([]byte{subjectIndexPrefix}, query.Study))
	var historyKeys [][]byte
	group.store.Scan(makeSubjectIndexKey(first), end, func(_, historyKey []byte) bool {
		historyKeys = append(historyKeys, historyKey)
		return len(historyKeys) < limit
	})

	response := &pomonav1.ListAttemptsResponse{}
	for _, historyKey := range historyKeys {
		response.Attempts = append(response.Attempts, group.readHistory(historyKey).Outcome)
	}
	if latest := group.findUndecidedAttempt(study); latest != nil && len(historyKeys) < limit &&
		makeSubjectKey(latest.Outcome) >= makeSubjectKey(first) {
		response.Attempts = append(response.Attempts, latest.Outcome)
	}
	return &statev1.DecisionResult{Attempts: response}
}

// listAuditRecords omits the first restrictedCount records.
func (group *Group) listAuditRecords(
	query *pomonav1.ListAuditRecordsRequest, restrictedCount uint64,
) *statev1.DecisionResult {
	hasPrevious := query.FirstPosition > 0 && query.FirstPosition <= group.historyLength
	if expected := query.ExpectedPreviousSha256; hasPrevious && len(expected) > 0 {
		if position := query.FirstPosition - 1; !bytes.Equal(group.hashRecord(position), expected) {
			return reject(apierror.Conflict, "expected_previous_sha256 is not the hash of record %d", position)
		}
	}
	head := &pomonav1.AuditHead{
		DecisionGroup: group.id, RecordCount: group.historyLength, LastSha256: group.historyHeadSHA256,
	}
	if restrictedCount > 0 {
		head.RestrictedCount, head.LastRestrictedSha256 = restrictedCount, group.hashRecord(restrictedCount-1)
	}
	response := &pomonav1.ListAuditRecordsResponse{Head: head}
	first, limit := max(query.FirstPosition, restrictedCount), clampLimit(query.Limit, maxListedRecordCount)
	group.store.Scan(makeHistoryKey(first), makeHistoryKey(max(first, group.historyLength)), func(_, record []byte) bool {
		response.Records = append(response.Records, record)
		return len(response.Records) < limit
	})
	if query.IncludeSalts {
		for offset := range uint64(len(response.Records)) {
			outcome := group.readHistory(makeHistoryKey(first + offset)).Outcome
			response.Salts = append(response.Salts, group.deriveSalt(outcome))
		}
	}
	return &statev1.DecisionResult{AuditRecords: response}
}

func (group *Group) hashRecord(position uint64) []byte {
	hash := sha256.Sum256(group.mustGet(makeHistoryKey(position)))
	return hash[:]
}

// getReleaseRecord looks only at the round's last attempt, because no attempt follows one that commits.
func (group *Group) getReleaseRecord(query *pomonav1.GetReceiptRequest) *statev1.DecisionResult {
	prefix := statestore.AppendIntegerKey(appendAttemptPrefix([]byte{subjectIndexPrefix}, query.Study), query.Version)
	var lastHistoryKey []byte
	group.store.Scan(prefix, statestore.GetPrefixEnd(prefix), func(_, historyKey []byte) bool {
		lastHistoryKey = historyKey
		return true
	})
	if lastHistoryKey == nil || group.readHistory(lastHistoryKey).Outcome.State != stateModelReleased {
		return reject(apierror.NotFound, "no round of study %q has released version %d", query.Study, query.Version)
	}
	return &statev1.DecisionResult{AuditRecords: &pomonav1.ListAuditRecordsResponse{Records: [][]byte{group.mustGet(lastHistoryKey)}}}
}

// clampLimit treats a requested limit of zero as maxLimit.
func clampLimit(requested uint32, maxLimit int) int {
	if requested == 0 {
		return maxLimit
	}
	return min(int(requested), maxLimit)
}
