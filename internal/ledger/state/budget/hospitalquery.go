package budget

import (
	"github.com/RoaringBitmap/roaring/v2"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// getHospitalPatients returns the patients that a hospital enrolled. The caller must not modify the set.
func (shard *Shard) getHospitalPatients(name string) *patient.Set {
	if enrolling := shard.hospitals.Get(name); enrolling != nil {
		return enrolling.patients
	}
	return patient.NewSet()
}

// maxEnrollmentBytes is the size of the sets after which a query reads no further hospital. It keeps the query, during
// which no command runs, to a few milliseconds.
const maxEnrollmentBytes = 2 << 20

func (shard *Shard) getEnrollment(query *pomonav1.GetEnrollmentRequest) *statev1.ShardResult {
	var readBytes uint64
	encodePatients := func(hospitalName string, knownCount uint64) (encoded []byte, patientCount uint64) {
		patients := shard.getHospitalPatients(hospitalName)
		if hospitalName == "" {
			firstIndex := uint64(patient.MakeIndex(shard.id, 0))
			patients = patient.NewSet()
			patients.AddRange(firstIndex, firstIndex+uint64(len(shard.remainingUnits)))
		}
		if patientCount = patients.GetCardinality(); patientCount == knownCount {
			return nil, patientCount
		}
		// The new patients of an import have consecutive slots. The stored set keeps its containers, which replicas compare.
		readBytes, patients = readBytes+patients.GetSizeInBytes(), patients.Clone()
		patients.RunOptimize()
		return patient.EncodeSet(patients), patientCount
	}
	response := &pomonav1.GetEnrollmentResponse{}
	response.PatientSet, response.PatientCount = encodePatients(query.Hospital, query.KnownPatientCount)
	for _, known := range query.FurtherHospitals {
		if readBytes >= maxEnrollmentBytes {
			break
		}
		encoded, _ := encodePatients(known.Hospital, known.PatientCount)
		response.FurtherPatientSets = append(response.FurtherPatientSets, encoded)
	}
	return &statev1.ShardResult{EnrolledPatients: response}
}

func (shard *Shard) getPatientPolicies(query *statev1.GetPatientPolicies) *statev1.ShardResult {
	requested, err := patient.ParsePackedSet(query.PatientSet)
	if err != nil {
		return reject(apierror.InvalidArgument, "patient_set: %v", err)
	}
	if count := requested.CountMembers(); count > maxListedSlotCount {
		return reject(apierror.InvalidArgument,
			"patient_set has %d patients, expected at most %d", count, maxListedSlotCount)
	}
	enrolled := shard.getHospitalPatients(query.Hospital)
	response := &pomonav1.GetPatientPoliciesResponse{}
	result := &statev1.ShardResult{PatientPolicies: response}
	if requested.CountMembers() == 0 && shard.hasThirdVersion() {
		response.EnrolledDuplicateIndexes = roaring.And(shard.duplicates, enrolled).ToArray()
		for _, index := range response.EnrolledDuplicateIndexes {
			response.TokenCounts = append(response.TokenCounts, shard.tokenCounts[index])
		}
	}
	var buffer []patient.Index
	for batch := range requested.IterateBatches(&buffer) {
		for _, index := range batch {
			if enrolled.Contains(index) {
				shard.appendForwarded(result, index, len(response.PatientIndexes))
				response.PatientIndexes = append(response.PatientIndexes, index)
				response.PolicyIds = append(response.PolicyIds, shard.policyIDs[patient.GetSlot(index)])
			}
		}
	}
	return result
}

// appendForwarded adds position to ForwardedPositions, and the kept token to ForwardedDigests, if index is a duplicate.
func (shard *Shard) appendForwarded(result *statev1.ShardResult, index patient.Index, position int) {
	if keptDigest := shard.readKeptDigest(index); len(keptDigest) > 0 {
		result.ForwardedPositions = append(result.ForwardedPositions, uint32(position))
		result.ForwardedDigests = append(result.ForwardedDigests, keptDigest...)
	}
}

// listHospitalBudgets reports the duplicates of merges in ForwardedPositions and ForwardedDigests.
func (shard *Shard) listHospitalBudgets(query *statev1.ListHospitalBudgets) *statev1.ShardResult {
	page := shard.listBudgets(&pomonav1.ListBudgetsRequest{FirstSlot: query.FirstSlot}).Budgets
	enrolled := shard.getHospitalPatients(query.Hospital)
	response := &pomonav1.ListHospitalBudgetsResponse{}
	result := &statev1.ShardResult{HospitalBudgets: response}
	for offset, policyID := range page.PolicyIds {
		if index := patient.MakeIndex(shard.id, query.FirstSlot+uint32(offset)); enrolled.Contains(index) {
			shard.appendForwarded(result, index, len(response.PatientIndexes))
			response.PatientIndexes = append(response.PatientIndexes, index)
			response.PolicyIds = append(response.PolicyIds, policyID)
			response.RemainingUnits = append(response.RemainingUnits, page.RemainingUnits[offset])
			response.HeldUnits = append(response.HeldUnits, page.HeldUnits[offset]+shard.getSuspendedUnits(index))
		}
	}
	if endSlot := query.FirstSlot + uint32(len(page.PolicyIds)); endSlot < page.PatientCount {
		response.NextSlot = endSlot
	}
	return result
}

// getSuspendedUnits returns ComputeSuspendedUnits for a kept token, and otherwise 0.
func (shard *Shard) getSuspendedUnits(index patient.Index) uint64 {
	if !shard.withExcess.Contains(index) || shard.duplicates.Contains(index) {
		return 0
	}
	balance := &statev1.Balance{PatientIndex: index}
	shard.addMergeState(balance)
	return ComputeSuspendedUnits(balance)
}

// ComputeSuspendedUnits returns the unspent allowance that a pending merge has charged as prior spend.
func ComputeSuspendedUnits(balance *statev1.Balance) uint64 {
	if !IsMergePending(balance) {
		return 0
	}
	return balance.ChargedPriorSpendUnits - min(balance.ChargedPriorSpendUnits, balance.DeclaredPriorSpendUnits)
}
