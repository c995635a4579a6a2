package decision

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/accesslog"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The group's access log has one record for each direct transaction, in order of
// sequence number. It needs no command of its own: an undecided transaction is
// listed from its TransactionRecord, and the decision stores what the audit
// record lacks. A transaction of cluster version 1 has no actor and no record.

const sequenceSize = 8

func makeAccessKey(sequence uint64) []byte {
	return statestore.AppendIntegerKey([]byte{accessPrefix}, sequence)
}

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
	group.store.Set(makeAccessKey(transaction.Reservation.Sequence), statestore.Marshal(record))
}

// encodeUnion joins validated sets, which are in order of shard.
func encodeUnion(parts []*statev1.ShardPatients) []byte {
	sets := make([]patient.PackedSet, len(parts))
	for index, part := range parts {
		sets[index] = patient.OpenPackedSet(part.PatientSet)
	}
	return patient.EncodeUnion(sets...)
}

// listAccessRecords uses a big-endian sequence number as the cursor.
func (group *Group) listAccessRecords(query *statev1.ListAccessRecords) *statev1.DecisionResult {
	var sequence uint64
	if len(query.Cursor) == sequenceSize {
		sequence = binary.BigEndian.Uint64(query.Cursor)
	} else if len(query.Cursor) != 0 {
		return reject(apierror.InvalidArgument, "cursor has %d bytes, expected 0 or %d", len(query.Cursor), sequenceSize)
	}
	undecidedBySequence := map[uint64]*statev1.TransactionRecord{}
	if sequence+accesslog.MaxScannedCount > group.floorSequence {
		for transaction := range group.transactions.IterateUnordered() {
			undecidedBySequence[transaction.Reservation.Sequence] = transaction
		}
	}
	page := accesslog.Page{Query: query}
	for ; sequence < group.nextSequence && !page.IsFull(); sequence++ {
		undecided := undecidedBySequence[sequence]
		stored := group.readAccessRecord(sequence, undecided)
		if !page.SelectRecord(stored.AdmittedPatientSet) || stored.Actor == "" && stored.EndActor == "" {
			continue
		}
		outcome := undecided.GetOutcome()
		if outcome == nil {
			outcome = group.readHistory(makeHistoryKey(stored.HistoryPosition)).Outcome
		} else {
			outcome = proto.CloneOf(outcome)
			group.redactKey(outcome)
		}
		page.Response.Records = append(page.Response.Records, describeAccess(stored, outcome))
	}
	if sequence < group.nextSequence {
		page.Response.NextCursor = binary.BigEndian.AppendUint64(nil, sequence)
		if len(query.Cursor) == 0 {
			page.Response.EndCursor = binary.BigEndian.AppendUint64(nil, group.nextSequence)
		}
	}
	return &statev1.DecisionResult{AccessRecords: &page.Response}
}

// readAccessRecord returns a record without actors if the transaction has none.
// undecided is nil if the transaction is decided.
func (group *Group) readAccessRecord(
	sequence uint64, undecided *statev1.TransactionRecord,
) *statev1.TransactionAccessRecord {
	record := new(statev1.TransactionAccessRecord)
	if undecided == nil {
		encoded, _ := group.store.Get(makeAccessKey(sequence))
		if err := proto.Unmarshal(encoded, record); err != nil {
			panic(fmt.Sprintf("decision group %d: access record %d is corrupt: %v", group.id, sequence, err))
		}
	} else if undecided.Actor != "" {
		visible := undecided.Reservation.Presumed
		if len(visible) == 0 {
			visible = undecided.Reservation.Admitted
		}
		record.Actor, record.AdmittedPatientSet = undecided.Actor, encodeUnion(visible)
	}
	return record
}

func describeAccess(stored *statev1.TransactionAccessRecord, outcome *pomonav1.Outcome) *pomonav1.AccessRecord {
	record := &pomonav1.AccessRecord{
		Kind:                pomonav1.AccessKind_ACCESS_KIND_DIRECT_TRANSACTION,
		Actor:               stored.Actor,
		TimeUnixMs:          outcome.OpenTimeUnixMs,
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
