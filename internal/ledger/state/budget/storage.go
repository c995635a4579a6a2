package budget

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The key space of a shard, format version 1. Integers are big-endian in keys
// and little-endian in pages. A page covers 32,768 slots; the last may be short.
//
//	"#"                  ShardRecord
//	"p" page:8           per slot: digest:16, policy ID:1, prior spend:8
//	"b" page:8           per slot: remaining units:8
//	"o" hospital name    HospitalRecord
//	"d" hospital name    HospitalRecord, with the patients whose prior spend it declared (cluster versions 2 and 3)
//	"e" hospital name    the same for prior spend that it declared as shared (cluster version 3)
//	"i", "j"             the entries of patients who are not itemized (cluster version 4); see entrycolumn.go
//	"q" slot:8           PriorSpendRecord (cluster version 2)
//	"m" policy ID:1      a patient set; see mergedpolicy.go (cluster version 3)
//	"h" hold key:8       Reserve, with the admitted patients as its set or its delta; see roundset.go
//	"c" decision group:8 DecisionCursorRecord
//	"k" position:8       ChargedKeysRecord (cluster version 5); see chargedkey.go
//	"s" study name       ChargingStudyRecord
//	"r", "t"             recent charges and totals by study; see statement.go
//	"u", "v"             the charge log (cluster version 2); see chargelog.go
//	"w", "x"             unrestated enrollments (cluster version 5); see restatement.go
//	"a"                  the access log; see access.go
const (
	formatVersion = 1

	headerKey         = "#"
	patientPagePrefix = 'p'
	balancePagePrefix = 'b'

	pageSlotCount     = 1 << 15
	patientRecordSize = patient.DigestSize + 1 + 8
	balanceRecordSize = 8
)

var hospitalCodec = statestore.Codec[string, *hospital]{
	Prefix:    'o',
	AppendKey: statestore.AppendStringKey,
	Encode: func(row *hospital) []byte {
		return statestore.Marshal(&statev1.HospitalRecord{Hospital: row.name, PatientSet: patient.EncodeSet(row.patients)})
	},
	Decode: func(encoded []byte) (string, *hospital, error) {
		var record statev1.HospitalRecord
		recordError := proto.Unmarshal(encoded, &record)
		patients, setError := patient.DecodeSet(record.PatientSet)
		return record.Hospital, &hospital{name: record.Hospital, patients: patients}, errors.Join(recordError, setError)
	},
}

var holdCodec = statestore.Codec[uint64, *hold]{
	Prefix:    'h',
	AppendKey: statestore.AppendIntegerKey,
	Encode:    encodeHold,
	Decode: func(encoded []byte) (uint64, *hold, error) {
		record := new(statev1.Reserve)
		recordError := proto.Unmarshal(encoded, record)
		admitted, setError := patient.ParsePackedSet(record.PatientSet)
		key := makeHoldKey(record.Id.GetDecisionGroup(), record.Id.GetSequence())
		return key, newHold(record, admitted), errors.Join(recordError, setError)
	},
}

var cursorCodec = statestore.Codec[uint64, *decisionCursor]{
	Prefix:    'c',
	AppendKey: statestore.AppendIntegerKey,
	Encode: func(row *decisionCursor) []byte {
		decided, err := row.decided.MarshalBinary()
		if err != nil {
			panic(fmt.Sprintf("serialize decided sequence numbers to memory: %v", err))
		}
		return statestore.Marshal(&statev1.DecisionCursorRecord{
			DecisionGroup: row.decisionGroup, Cursor: row.position, FloorSequence: row.floorSequence, DecidedSequences: decided,
		})
	},
	Decode: func(encoded []byte) (uint64, *decisionCursor, error) {
		var record statev1.DecisionCursorRecord
		recordError := proto.Unmarshal(encoded, &record)
		row := &decisionCursor{
			decisionGroup: record.DecisionGroup,
			position:      record.Cursor,
			floorSequence: record.FloorSequence,
			decided:       roaring64.New(),
		}
		return uint64(record.DecisionGroup), row, errors.Join(recordError, row.decided.UnmarshalBinary(record.DecidedSequences))
	},
}

var studyCodec = statestore.NewMessageCodec('s', statestore.AppendStringKey, (*statev1.ChargingStudyRecord).GetStudy)

// Open loads the shard with the given number from store, which is empty for a new shard.
func Open(id uint32, store statestore.Store) (*Shard, error) {
	shard := &Shard{id: id, store: store, MinDeferredCount: DefaultMinDeferredCount}
	if err := shard.loadState(); err != nil {
		return nil, fmt.Errorf("open budget shard %d: %w", id, err)
	}
	for held := range shard.holds.IterateUnordered() {
		shard.holdIndex.addHold(held, &shard.batchBuffer)
	}
	return shard, nil
}

func (shard *Shard) loadState() (err error) {
	header := &statev1.ShardRecord{FormatVersion: formatVersion}
	if encoded, found := shard.store.Get([]byte(headerKey)); found {
		if err := proto.Unmarshal(encoded, header); err != nil {
			return fmt.Errorf("decode the header: %w", err)
		}
	}
	if header.FormatVersion != formatVersion {
		return fmt.Errorf("format version is %d, and this release reads %d", header.FormatVersion, formatVersion)
	}
	for _, policy := range header.Policies {
		shard.policies[uint8(policy.Id)] = policy
	}
	shard.recentEnrollments = header.RecentEnrollments
	if shard.withdrawn, err = patient.DecodeSet(header.WithdrawnPatientSet); err != nil {
		return fmt.Errorf("decode the withdrawn patients: %w", err)
	}
	if shard.hospitals, err = statestore.OpenTable(shard.store, hospitalCodec); err != nil {
		return err
	}
	if shard.itemized, err = patient.DecodeSet(header.ItemizedPatientSet); err != nil {
		return fmt.Errorf("decode the itemized patients: %w", err)
	}
	if shard.withExcess, err = patient.DecodeSet(header.ExcessPatientSet); err != nil {
		return fmt.Errorf("decode the patients with excess prior spend: %w", err)
	}
	shard.migratedSlotCount = header.MigratedSlotCount
	if shard.withUnboundedEntry, err = patient.DecodeSet(header.UnboundedPatientSet); err != nil {
		return fmt.Errorf("decode the patients with unbounded prior spend: %w", err)
	}
	if shard.withPossibleRepeat, err = patient.DecodeSet(header.MayRepeatPatientSet); err != nil {
		return fmt.Errorf("decode the patients whose prior spend may be repeated: %w", err)
	}
	declarerCodec := hospitalCodec
	declarerCodec.Prefix = 'd'
	if shard.declarers, err = statestore.OpenTable(shard.store, declarerCodec); err != nil {
		return err
	}
	declarerCodec.Prefix = 'e'
	if shard.sharers, err = statestore.OpenTable(shard.store, declarerCodec); err != nil {
		return err
	}
	if shard.holds, err = statestore.OpenTable(shard.store, holdCodec); err != nil {
		return err
	}
	if shard.cursors, err = statestore.OpenTable(shard.store, cursorCodec); err != nil {
		return err
	}
	if shard.chargedKeys, err = statestore.OpenTable(shard.store, chargedKeysCodec); err != nil {
		return err
	}
	if shard.studies, err = statestore.OpenTable(shard.store, studyCodec); err != nil {
		return err
	}
	return errors.Join(shard.loadMerges(), shard.loadDuplicatePolicies(), shard.loadRoundHolds(), shard.entryColumn.load(shard.store),
		shard.loadUnrestated(), shard.loadColumns(int(header.PatientCount)))
}

func (shard *Shard) loadColumns(patientCount int) error {
	digests := make([]patient.Digest, patientCount)
	shard.policyIDs = make([]uint8, patientCount)
	shard.priorSpendUnits = make([]uint64, patientCount)
	shard.remainingUnits = make([]uint64, patientCount)
	for firstSlot := 0; firstSlot < patientCount; firstSlot += pageSlotCount {
		slotCount := min(pageSlotCount, patientCount-firstSlot)
		patientPage, _ := shard.store.Get(makePageKey(patientPagePrefix, firstSlot))
		balancePage, _ := shard.store.Get(makePageKey(balancePagePrefix, firstSlot))
		if len(patientPage) != slotCount*patientRecordSize || len(balancePage) != slotCount*balanceRecordSize {
			return fmt.Errorf("the pages at slot %d have %d and %d bytes, which does not match %d slots",
				firstSlot, len(patientPage), len(balancePage), slotCount)
		}
		for offset := range slotCount {
			slot, record := firstSlot+offset, patientPage[offset*patientRecordSize:]
			digests[slot] = patient.Digest(record)
			shard.policyIDs[slot] = record[patient.DigestSize]
			shard.priorSpendUnits[slot] = binary.LittleEndian.Uint64(record[patient.DigestSize+1:])
			shard.remainingUnits[slot] = binary.LittleEndian.Uint64(balancePage[offset*balanceRecordSize:])
		}
	}
	shard.directory = newDirectory(digests)
	shard.flushedPatientCount = patientCount
	return nil
}

// Flush writes the header, and the rows and pages that changed since the previous flush.
func (shard *Shard) Flush() {
	patientCount := len(shard.remainingUnits)
	header := &statev1.ShardRecord{
		FormatVersion:       formatVersion,
		PatientCount:        uint32(patientCount),
		WithdrawnPatientSet: patient.EncodeSet(shard.withdrawn),
		ItemizedPatientSet:  patient.EncodeSet(shard.itemized),
		ExcessPatientSet:    patient.EncodeSet(shard.withExcess),
		RecentEnrollments:   shard.recentEnrollments,
		MigratedSlotCount:   shard.migratedSlotCount,
		UnboundedPatientSet: patient.EncodeSet(shard.withUnboundedEntry),
		MayRepeatPatientSet: patient.EncodeSet(shard.withPossibleRepeat),
	}
	for _, policy := range shard.policies {
		if policy != nil {
			header.Policies = append(header.Policies, policy)
		}
	}
	shard.store.Set([]byte(headerKey), statestore.Marshal(header))
	shard.hospitals.Flush()
	shard.declarers.Flush()
	shard.sharers.Flush()
	shard.unrestated.Flush()
	shard.entryColumn.flush(shard.store)
	shard.holds.Flush()
	shard.cursors.Flush()
	shard.chargedKeys.Flush()
	shard.studies.Flush()

	for block := uint32(0); int(block)*blockSlotCount < patientCount; block++ {
		shard.flushPages(block)
	}
	shard.flushedPatientCount = patientCount
	clear(shard.dirtyPages[:])
	clear(shard.dirtyPatientPages[:])
}

func makePageKey(prefix byte, firstSlot int) []byte {
	return statestore.AppendIntegerKey([]byte{prefix}, uint64(firstSlot/pageSlotCount))
}
