package frozen

import (
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

func computeDigests(tokens []byte) (digests []byte) {
	parsed, _ := patient.SplitTokens(tokens)
	for _, token := range parsed {
		digest := token.GetDigest()
		digests = append(digests, digest[:]...)
	}
	return digests
}

// newEnrollmentReceipt returns the receipt that version 3 wrote for request, for hospital. It has only the name of a policy that policies lacks.
func newEnrollmentReceipt(request *pomonav1.EnrollPatientsRequest, hospital string, policies []*pomonav1.Policy) receipt.Receipt {
	policy := &pomonav1.Policy{Name: request.GetPolicy()}
	for _, listed := range policies {
		if listed.Name == policy.Name {
			policy = listed
		}
	}
	digests, priorSpendUnits := computeDigests(request.GetTokens()), request.GetPriorSpendUnits()
	if len(priorSpendUnits) > 0 && len(priorSpendUnits)*patient.DigestSize != len(digests) {
		digests, priorSpendUnits = nil, nil
	}
	stored := receipt.Receipt{
		Hospital: hospital, Policy: policy.Name, IsShared: request.GetSharesPriorSpend(),
		Details: receipt.Details{Enrollment: &receipt.Enrollment{Policy: statestore.Marshal(policy), Digests: digests}},
	}
	for position, units := range priorSpendUnits {
		if units > 0 {
			stored.Digests = append(stored.Digests, digests[position*patient.DigestSize:][:patient.DigestSize]...)
			stored.PriorSpendUnits = append(stored.PriorSpendUnits, units)
		}
	}
	return stored
}

// addResponse records the indexes, duplicate counts and conflicts. A conflict of a token without prior spend is one of policy.
func addResponse(
	enrollment *receipt.Enrollment, request *pomonav1.EnrollPatientsRequest, response *pomonav1.EnrollPatientsResponse,
) {
	if len(response.GetPatientIndexes())*patient.DigestSize != len(enrollment.Digests) {
		return
	}
	enrollment.Indexes = response.GetPatientIndexes()
	for position, duplicateCount := range response.GetDuplicateCounts() {
		if hasPriorSpend(request, position) {
			enrollment.DuplicateCounts = append(enrollment.DuplicateCounts, duplicateCount)
		}
	}
	for _, position := range response.GetConflictPositions() {
		if hasPriorSpend(request, int(position)) {
			enrollment.ConflictPositions = append(enrollment.ConflictPositions, position)
		} else {
			enrollment.OtherPolicyPositions = append(enrollment.OtherPolicyPositions, position)
		}
	}
}

func hasPriorSpend(request *pomonav1.EnrollPatientsRequest, position int) bool {
	units := request.GetPriorSpendUnits()
	return position < len(units) && units[position] > 0
}
