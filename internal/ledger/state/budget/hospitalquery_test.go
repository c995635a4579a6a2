package budget

import (
	"fmt"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

func TestPendingMergeIsListedAsAHold(t *testing.T) {
	shard := newTestShard(t, 2)
	shard.mustApply(makeReserve(0, 30, makeSet(0, 1)))
	shard.mustApply(makeSettle(0, 1, makeCharge(0, 30, nil)))
	shard.mustApply(makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2}))
	shard.mustApply(makeMergeUpdate(1, &statev1.MergeState{TokenCount: 2, Finished: true, SpendUnits: 200}))
	page := shard.listHospitalBudgets(&statev1.ListHospitalBudgets{Hospital: "north"}).HospitalBudgets
	if !slices.Equal(page.HeldUnits, []uint64{70, 0}) || !slices.Equal(page.RemainingUnits, []uint64{0, 0}) {
		t.Errorf("page is %v, expected no remainder, and 70 held units for only the first patient", page)
	}
}

func TestEnrollmentOfFurtherHospitalsIsBoundedAndCompact(t *testing.T) {
	const patientCount, hospitalCount = 1 << 16, 300
	shard := newFourthVersionShard(t, patientCount)
	query := &pomonav1.GetEnrollmentRequest{Hospital: "north", KnownPatientCount: patientCount}
	for number := range hospitalCount {
		name := fmt.Sprint("hospital-", number)
		modifyHospital(shard.hospitals, name).patients.AddMany(shard.getHospitalPatients("north").ToArray()[number:])
		query.FurtherHospitals = append(query.FurtherHospitals, &pomonav1.KnownEnrollment{Hospital: name, PatientCount: patientCount - 1})
	}
	response := shard.getEnrollment(query).EnrolledPatients
	if count := len(response.FurtherPatientSets); len(response.PatientSet) > 0 || count < 200 || count == hospitalCount {
		t.Fatalf("patient_set has %d bytes, with %d further sets, expected none and most of %d", len(response.PatientSet), count, hospitalCount)
	}
	for number, encoded := range response.FurtherPatientSets {
		stored := shard.getHospitalPatients(query.FurtherHospitals[number].Hospital)
		if isKnown := number == 1; len(encoded) > 20 || isKnown != (encoded == nil) || !isKnown && !patient.OpenPackedSet(encoded).Unpack().Equals(stored) {
			t.Errorf("set %d is %x, expected one run, or nothing if it has the known size", number, encoded)
		}
	}
	if shard.getHospitalPatients("hospital-2").HasRunCompression() {
		t.Error("the query has changed the containers of a stored set")
	}
}
