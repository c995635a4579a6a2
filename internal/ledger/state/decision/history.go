package decision

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// These bound one answer to ListAttempts and to ListAuditRecords.
const (
	maxListedAttemptCount = 1000
	MaxListedRecordCount  = 2000
)

// findHistory returns the latest record of named, or nil. The record has named's own key, even if the log redacts it.
// Of the dropped records, it finds only each study's latest.
func (group *Group) findHistory(named subject) *pomonav1.AuditRecord {
	if encoded, found := group.findRecord(named); found {
		return group.decodeRecord(encoded)
	}
	if attempt := named.GetAttempt(); attempt != nil {
		return group.findDroppedAttempt(attempt)
	}
	return group.findRedactedHistory(named)
}

func (group *Group) decodeRecord(encoded []byte) *pomonav1.AuditRecord {
	record := new(pomonav1.AuditRecord)
	if err := proto.Unmarshal(encoded, record); err != nil {
		panic(fmt.Sprintf("decision group %d: a history record is corrupt: %v", group.id, err))
	}
	return record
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

func (group *Group) getOutcome(named *statev1.Subject, findsDroppedKey bool) *statev1.DecisionResult {
	transaction, found := group.findTransaction(named)
	if !found && findsDroppedKey && group.sealed.DroppedPosition > 0 {
		result := group.requireSealed(&statev1.DecisionResult{})
		result.Sealed.RedactedId = group.makeRedactedID(named)
		return result
	} else if !found && findsDroppedKey {
		// The caller asks each group that can have had the key.
		return &statev1.DecisionResult{Error: DescribeAbsence(named)}
	} else if !found {
		return group.rejectEnded(named)
	}
	return describeTransaction(transaction)
}

// DescribeAbsence returns the rejection for a subject without a record.
func DescribeAbsence(named subject) *pomonav1.Error {
	return apierror.NewDetail(apierror.NotFound, "%s does not exist", describeSubject(named))
}

// rejectEnded explains why named is not undecided, and gives its outcome if it has one.
func (group *Group) rejectEnded(named subject) *statev1.DecisionResult {
	record := group.findHistory(named)
	if record == nil && group.mayBeDropped(named.GetAttempt().GetStudy(), named.GetAttempt().GetRound()) {
		return reject(apierror.Stale, "%s has ended, and only the archive has its outcome", describeSubject(named))
	} else if record == nil {
		return cmp.Or(group.checkSubjectOwner(named), &statev1.DecisionResult{Error: DescribeAbsence(named)})
	}
	result := reject(apierror.Stale, "%s", DescribeEnd(record.Outcome))
	result.Outcome = record.Outcome
	return result
}

func (group *Group) listAttempts(query *pomonav1.ListAttemptsRequest, ignoresSealed bool) *statev1.DecisionResult {
	study, rejection := group.findStudy(query.Study)
	if rejection != nil {
		return rejection
	}
	limit := GetAttemptLimit(query)
	first := MakeAttemptSubject(&pomonav1.AttemptID{Study: query.Study, Round: query.FirstRound, Attempt: query.FirstAttempt})
	response := &pomonav1.ListAttemptsResponse{}
	group.scanAttemptRecords(first.GetAttempt(), func(encoded []byte) bool {
		response.Attempts = append(response.Attempts, group.decodeRecord(encoded).Outcome)
		return len(response.Attempts) < limit
	})
	if latest := group.findUndecidedAttempt(study); latest != nil && len(response.Attempts) < limit &&
		makeSubjectKey(latest.Outcome) >= makeSubjectKey(first) {
		response.Attempts = append(response.Attempts, latest.Outcome)
	}
	result := &statev1.DecisionResult{Attempts: response}
	if ignoresSealed {
		if result.DroppedStudy = group.readDroppedStudy(query.Study); result.DroppedStudy != nil {
			result.DroppedStudy.LatestRecord = nil
		}
	} else if group.mayBeDropped(query.Study, query.FirstRound) {
		return group.requireSealed(result)
	}
	return result
}

// listAuditRecords omits the first restrictedCount records.
func (group *Group) listAuditRecords(
	query *pomonav1.ListAuditRecordsRequest, restrictedCount uint64,
) *statev1.DecisionResult {
	// The caller compares the hash of an earlier record than these.
	hasPrevious := query.FirstPosition >= max(1, group.sealed.DroppedPosition) && query.FirstPosition <= group.historyLength
	if hasPrevious {
		if rejection := CheckPreviousHash(query, func() []byte { return group.hashRecord(query.FirstPosition - 1) }); rejection != nil {
			return rejection
		}
	}
	head := &pomonav1.AuditHead{
		DecisionGroup: group.id, RecordCount: group.historyLength, LastSha256: group.historyHeadSHA256,
	}
	if restrictedCount > 0 {
		head.RestrictedCount, head.LastRestrictedSha256 = restrictedCount, group.hashRecord(restrictedCount-1)
	}
	response := &pomonav1.ListAuditRecordsResponse{Head: head}
	result, first := &statev1.DecisionResult{AuditRecords: response}, max(query.FirstPosition, restrictedCount)
	if first >= group.sealed.DroppedPosition {
		group.scanRecords(first, group.historyLength, func(encoded []byte) bool {
			if response.Records = append(response.Records, encoded); query.IncludeSalts {
				response.Salts = append(response.Salts, group.deriveSalt(group.decodeRecord(encoded).Outcome))
			}
			return len(response.Records) < GetRecordLimit(query)
		})
	}
	if query.FirstPosition < group.sealed.DroppedPosition {
		return group.requireSealed(result)
	}
	return result
}

// CheckPreviousHash rejects a query whose expected_previous_sha256 is set, and differs from the result of getHash.
func CheckPreviousHash(query *pomonav1.ListAuditRecordsRequest, getHash func() []byte) *statev1.DecisionResult {
	if expected := query.ExpectedPreviousSha256; len(expected) > 0 && !bytes.Equal(getHash(), expected) {
		return reject(apierror.Conflict, "expected_previous_sha256 is not the hash of record %d", query.FirstPosition-1)
	}
	return nil
}

// hashRecord takes the position of a stored record, of the last dropped one, or of the last restricted one.
func (group *Group) hashRecord(position uint64) []byte {
	if position+1 == group.sealed.DroppedPosition {
		return group.sealed.LastDroppedSha256
	} else if position < group.sealed.DroppedPosition {
		return group.sealed.LastRestrictedSha256
	}
	hash := sha256.Sum256(group.readRecord(position))
	return hash[:]
}

// getReleaseRecord looks only at the round's last attempt, because no attempt follows one that commits.
func (group *Group) getReleaseRecord(query *pomonav1.GetReceiptRequest) *statev1.DecisionResult {
	var last []byte
	group.scanAttemptRecords(&pomonav1.AttemptID{Study: query.Study, Round: query.Version}, func(encoded []byte) bool {
		isOfRound := group.decodeRecord(encoded).Outcome.GetAttempt().Round == query.Version
		if isOfRound {
			last = encoded
		}
		return isOfRound
	})
	if last == nil && group.mayBeDropped(query.Study, query.Version) {
		return group.requireSealed(&statev1.DecisionResult{})
	}
	return DescribeRelease(query, last, group.decodeRecord(last).Outcome)
}

// DescribeRelease answers query from the last record of its round, which has outcome. Both are nil if there is none.
func DescribeRelease(query *pomonav1.GetReceiptRequest, record []byte, outcome *pomonav1.Outcome) *statev1.DecisionResult {
	if outcome.GetState() != stateModelReleased {
		return reject(apierror.NotFound, "no round of study %q has released version %d", query.Study, query.Version)
	}
	return &statev1.DecisionResult{AuditRecords: &pomonav1.ListAuditRecordsResponse{Records: [][]byte{record}}}
}

// GetRecordLimit returns the most records that the answer to query has.
func GetRecordLimit(query *pomonav1.ListAuditRecordsRequest) int {
	return clampLimit(query.Limit, MaxListedRecordCount)
}

// GetAttemptLimit returns the most attempts that the answer to query has.
func GetAttemptLimit(query *pomonav1.ListAttemptsRequest) int {
	return clampLimit(query.Limit, maxListedAttemptCount)
}

// clampLimit treats a requested limit of zero as maxLimit.
func clampLimit(requested uint32, maxLimit int) int {
	if requested == 0 {
		return maxLimit
	}
	return min(int(requested), maxLimit)
}
