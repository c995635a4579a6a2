package frozen

import (
	"bytes"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestBoundRoundCount(t *testing.T) {
	recordedTime := time.Unix(1000, 0)
	for _, testCase := range []struct {
		period                      time.Duration
		statedCount                 *uint64
		currentRound, expectedCount uint64
	}{
		{30 * time.Second, nil, 1, 120 + 2 + 3},
		{30 * time.Second, new(uint64(7)), 1, 120 + 2 + 3},
		{30 * time.Second, nil, 1000, 1},
		{0, nil, 11, 990},
		{0, new(uint64(7)), 11, 7},
		{0, new(uint64(0)), 11, 0},
	} {
		spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{RoundCount: 1000, Period: durationpb.New(testCase.period)}}
		worstCase := WorstCase{LossTime: recordedTime.Add(time.Hour), RoundCount: testCase.statedCount}
		if count := worstCase.boundRoundCount(spec, testCase.currentRound, recordedTime); count != testCase.expectedCount {
			t.Errorf("%+v: count is %d", testCase, count)
		}
	}
}

func TestSkippedRoundsStopAtTheStudyShareAndSaturate(t *testing.T) {
	charges := gapCharges{policies: []*pomonav1.Policy{{Order: 2, CapacityUnits: 1024}}, backupPolicyCount: 1}
	spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{NoiseMultiplier: 1, MaxAllowanceShare: 0.25}}
	testutil.Must(charges.addSkippedRounds(spec, []uint64{56}, 1, 1))
	if units := charges.sumCommonUnits(1)[0]; units != 200+1 {
		t.Errorf("units is %d, expected the 200 left of the study's share, and a stated share rounded up to 1", units)
	}
	spec.MaxAllowanceShare = 1
	testutil.Must(charges.addSkippedRounds(spec, nil, 1<<40, 1<<40))
	record := charges.buildRecord(make([]uint64, 1), 1, false)
	if record.UnitsByPolicy[0] != math.MaxUint64 || record.UnitsByOrder[2] != math.MaxUint64 {
		t.Errorf("units are %d and %d, expected saturation", record.UnitsByPolicy[0], record.UnitsByOrder[2])
	}
}

const transactionLine = `{"time":"1970-01-01T00:00:01.000Z","kind":"direct_transaction","actor":"hospital/north/admin",
	"patient_indexes":[1,2,3],"uncharged_patient_indexes":[2],"key":"key","state":"committed"}`

func makeOutcome(hospital string, openTimeUnixMs int64, chargedCount uint64) *pomonav1.Outcome {
	id := &pomonav1.TransactionID{Hospital: hospital, Key: "key"}
	return &pomonav1.Outcome{
		Subject: &pomonav1.Outcome_Transaction{Transaction: id}, OpenTimeUnixMs: openTimeUnixMs, ChargedCount: chargedCount,
	}
}

func TestAccessRecordMustMatchTheSignedOutcome(t *testing.T) {
	log := testutil.Must(readAccessLogs(nil, time.Unix(0, 0)))
	testutil.RequireNoError(t, log.addRecords(bytes.NewBufferString(transactionLine)))
	for position, outcome := range []*pomonav1.Outcome{
		makeOutcome("north", 1000, 2),
		makeOutcome("south", 1000, 2), makeOutcome("north", 1001, 2), makeOutcome("north", 1000, 3),
	} {
		if charged := log.findChargedPatients(outcome); (charged != nil) != (position == 0) {
			t.Errorf("the charged patients of %v are %v", outcome, charged)
		}
	}
	testutil.RequireErrorText(t, log.addRecords(bytes.NewBufferString(`{"format_version":1}`)), "record 1 is not from")
}

func FuzzAddAccessRecords(f *testing.F) {
	f.Add([]byte(transactionLine))
	f.Fuzz(func(t *testing.T, file []byte) {
		log := testutil.Must(readAccessLogs(nil, time.Unix(0, 0)))
		_ = log.addRecords(bytes.NewReader(file))
		charged := log.findChargedPatients(makeOutcome("north", 1000, 2))
		if charged != nil && charged.GetCardinality() != 2 {
			t.Errorf("the charged patients are %v, expected 2", charged)
		}
	})
}

func TestMarginOfUnrecordedPatientsEndsAtTheSlotLimit(t *testing.T) {
	shard := &shardEvidence{backup: &budget.Directory{}}
	state := &preparation{
		shards: []*shardEvidence{shard, shard}, access: testutil.Must(readAccessLogs(nil, time.Unix(0, 0))),
		charges:   gapCharges{policies: []*pomonav1.Policy{{Order: 2, CapacityUnits: 1024}}},
		worstCase: WorstCase{NewPatientCount: 2*patient.MaxSlotCount - 2},
	}
	testutil.RequireNoError(t, state.checkFreeSlots())
	if endSlot := state.planGap(0).EndSlot; endSlot != patient.MaxSlotCount {
		t.Errorf("EndSlot is %d, expected the limit %d", endSlot, patient.MaxSlotCount)
	}
	state.worstCase.NewPatientCount += 3
	testutil.RequireErrorText(t, state.checkFreeSlots(), "--unrecorded-patients is 33554433")
}
