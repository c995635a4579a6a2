package decision

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/accesslog"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// The group's access log has one record for each direct transaction, in order of
// sequence number. It needs no command of its own: an undecided transaction is
// listed from its TransactionRecord, and the decision stores what the audit
// record lacks. A transaction of cluster version 1 has no actor and no record.

const sequenceSize = 8

// endingCommand is a Commit or an Abort.
type endingCommand interface {
	GetActor() string
	GetWallTimeUnixMs() int64
}

// recordAccess stores the access record of a transaction whose audit record was
// just appended. ending is nil if no caller ended the transaction.
func (group *Group) recordAccess(
	transaction *statev1.TransactionRecord, unchargedByShard map[uint32][]byte, ending endingCommand,
) {
	if transaction.Actor == "" && (ending == nil || ending.GetActor() == "") {
		return
	}
	var uncharged []*statev1.ShardPatients
	for _, answer := range transaction.Reservation.Admitted {
		if patientSet := unchargedByShard[answer.Shard]; patientSet != nil {
			uncharged = append(uncharged, &statev1.ShardPatients{PatientSet: patientSet})
		}
	}
	record := &statev1.TransactionAccessRecord{
		HistoryPosition:     group.historyLength - 1,
		Actor:               transaction.Actor,
		AdmittedPatientSet:  encodeUnion(transaction.Reservation.Admitted),
		UnchargedPatientSet: encodeUnion(uncharged),
	}
	if commit, isCommit := ending.(*statev1.Commit); isCommit {
		record.Sampled = transaction.Sampled || commit.Sampled
	}
	if ending != nil {
		record.EndTimeUnixMs = ending.GetWallTimeUnixMs()
		if ending.GetActor() != transaction.Actor {
			record.EndActor = ending.GetActor()
		}
	}
	group.storeAccessRecord(transaction.Reservation.Sequence, record)
}

// encodeUnion joins validated sets, which are in order of shard.
func encodeUnion(parts []*statev1.ShardPatients) []byte {
	sets := make([]patient.PackedSet, len(parts))
	for index, part := range parts {
		sets[index] = patient.OpenPackedSet(part.PatientSet)
	}
	return patient.EncodeUnion(sets...)
}

// EncodeAccessCursor returns the cursor of the access records from sequence on.
func EncodeAccessCursor(sequence uint64) []byte { return binary.BigEndian.AppendUint64(nil, sequence) }

// DecodeAccessCursor returns 0 for the empty cursor.
func DecodeAccessCursor(cursor []byte) (sequence uint64) {
	if len(cursor) != sequenceSize {
		return 0
	}
	return binary.BigEndian.Uint64(cursor)
}

// listAccessRecords leaves to the caller a page that starts at a dropped record. It also leaves a search among sealed
// records, which the archive has an index for. Such a result has the cursors as if the page were empty.
func (group *Group) listAccessRecords(query *statev1.ListAccessRecords, ignoresSealed bool) *statev1.DecisionResult {
	if len(query.Cursor) != 0 && len(query.Cursor) != sequenceSize {
		return reject(apierror.InvalidArgument, "cursor has %d bytes, expected 0 or %d", len(query.Cursor), sequenceSize)
	}
	first, page := DecodeAccessCursor(query.Cursor), &accesslog.Page{Query: query}
	result, next := &statev1.DecisionResult{AccessRecords: &page.Response}, first
	if first < group.sealed.DroppedSequence || page.HasFilter() && !ignoresSealed && first < GetSealedEnd(group.sealed).EndSequence {
		group.requireSealed(result)
	} else {
		next = group.fillAccessPage(page, first, result)
	}
	if next < group.nextSequence {
		if page.Response.NextCursor = EncodeAccessCursor(next); len(query.Cursor) == 0 {
			page.Response.EndCursor = EncodeAccessCursor(group.nextSequence)
		}
	}
	return result
}

// fillAccessPage merges the stored records from first on with the undecided transactions. It returns where the next page starts.
func (group *Group) fillAccessPage(page *accesslog.Page, first uint64, result *statev1.DecisionResult) (next uint64) {
	var undecided []*statev1.TransactionRecord
	// isFullAt adds the undecided transactions below sequence, and sets next if the page has no room for what follows.
	isFullAt := func(sequence uint64) bool {
		if sequence > group.floorSequence && undecided == nil {
			undecided = group.listUndecidedFrom(first)
		}
		for ; len(undecided) > 0 && undecided[0].Reservation.Sequence < sequence; undecided = undecided[1:] {
			if next = undecided[0].Reservation.Sequence; page.IsFull() {
				return true
			}
			group.addUndecidedAccess(page, undecided[0])
		}
		next = sequence
		return page.IsFull()
	}
	isFull := false
	group.scanAccessRecords(first, group.nextSequence, func(sequence uint64, encoded []byte) bool {
		if isFull = isFullAt(sequence); isFull || !page.SelectRecord(FindAdmittedSet(encoded)) {
			return !isFull
		}
		stored := new(statev1.TransactionAccessRecord)
		if err := proto.Unmarshal(encoded, stored); err != nil {
			panic(fmt.Sprintf("decision group %d: access record %d is corrupt: %v", group.id, sequence, err))
		}
		if stored.Actor == "" && stored.EndActor == "" {
			return true
		}
		var outcome *pomonav1.Outcome
		if stored.HistoryPosition >= group.sealed.DroppedPosition {
			outcome = group.decodeRecord(group.readRecord(stored.HistoryPosition)).Outcome
		} else {
			group.requireSealed(result)
			result.Sealed.OutcomePositions = append(result.Sealed.OutcomePositions, stored.HistoryPosition)
		}
		page.Response.Records = append(page.Response.Records, DescribeAccess(stored, outcome))
		return true
	})
	if !isFull {
		isFullAt(group.nextSequence)
	}
	return next
}

// listUndecidedFrom returns the undecided transactions that have an actor, in order of sequence number. It is never nil.
func (group *Group) listUndecidedFrom(firstSequence uint64) []*statev1.TransactionRecord {
	undecided := []*statev1.TransactionRecord{}
	for transaction := range group.transactions.IterateUnordered() {
		if transaction.Actor != "" && transaction.Reservation.Sequence >= firstSequence {
			undecided = append(undecided, transaction)
		}
	}
	slices.SortFunc(undecided, func(left, right *statev1.TransactionRecord) int {
		return cmp.Compare(left.Reservation.Sequence, right.Reservation.Sequence)
	})
	return undecided
}

func (group *Group) addUndecidedAccess(page *accesslog.Page, undecided *statev1.TransactionRecord) {
	visible := undecided.Reservation.Presumed
	if len(visible) == 0 {
		visible = undecided.Reservation.Admitted
	}
	record := &statev1.TransactionAccessRecord{Actor: undecided.Actor, AdmittedPatientSet: encodeUnion(visible)}
	if page.SelectRecord(record.AdmittedPatientSet) {
		outcome := proto.CloneOf(undecided.Outcome)
		group.redactKey(outcome)
		page.Response.Records = append(page.Response.Records, DescribeAccess(record, outcome))
	}
}

// AdmittedSetField is the number of TransactionAccessRecord.admitted_patient_set.
const AdmittedSetField = 3

// FindAdmittedSet returns the admitted set of a serialized TransactionAccessRecord, without decoding the other fields.
func FindAdmittedSet(encoded []byte) []byte {
	for {
		number, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return nil
		} else if number == AdmittedSetField {
			set, _ := protowire.ConsumeBytes(encoded[protowire.SizeTag(number):])
			return set
		}
		encoded = encoded[length:]
	}
}

// DescribeAccess joins a stored access record with its transaction's outcome, which may be nil.
func DescribeAccess(stored *statev1.TransactionAccessRecord, outcome *pomonav1.Outcome) *pomonav1.AccessRecord {
	record := &pomonav1.AccessRecord{
		Kind:                pomonav1.AccessKind_ACCESS_KIND_DIRECT_TRANSACTION,
		Actor:               stored.Actor,
		TimeUnixMs:          outcome.GetOpenTimeUnixMs(),
		PatientSet:          stored.AdmittedPatientSet,
		Transaction:         outcome,
		UnchargedPatientSet: stored.UnchargedPatientSet,
		Sampled:             stored.Sampled,
	}
	if stored.EndTimeUnixMs != 0 {
		record.EndActor, record.EndTimeUnixMs = cmp.Or(stored.EndActor, stored.Actor), stored.EndTimeUnixMs
	}
	return record
}
