package receipt

import (
	"encoding/hex"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// IsRejection reports whether a call that returned err has had no effect, and so must have no receipt.
func IsRejection(err error) bool {
	return slices.Contains([]pomonav1.ErrorReason{
		apierror.InvalidArgument, apierror.NotFound, apierror.UnknownPatient, apierror.Conflict, apierror.PermissionDenied,
	}, apierror.GetReason(err))
}

// The next functions take requests that the ledger has not validated yet. The receipt of a malformed one is empty.

// computeDigests returns the concatenated digests of concatenated tokens, or nil if those are malformed.
func computeDigests(tokens []byte) (digests []byte) {
	parsed, _ := patient.SplitTokens(tokens)
	for _, token := range parsed {
		digest := token.GetDigest()
		digests = append(digests, digest[:]...)
	}
	return digests
}

// NewWithdrawal returns the receipt of a withdrawal of concatenated tokens.
func NewWithdrawal(tokens []byte) Receipt {
	return Receipt{IsWithdrawal: true, Digests: computeDigests(tokens)}
}

// NewMerge returns the receipt of request, which is unanswered.
func NewMerge(request *pomonav1.MergePatientsRequest) Receipt {
	kept, duplicate := computeDigests(request.GetKeptToken()), computeDigests(request.GetDuplicateToken())
	if len(kept) != patient.DigestSize || len(duplicate) != patient.DigestSize {
		return Receipt{}
	}
	return Receipt{IsMerge: true, Digests: slices.Concat(kept, duplicate), Details: Details{IsUnanswered: true}}
}

// NewMergeRefusal returns the receipt that cancels the earlier, unanswered receipts of request. isRefusal is false
// unless callErr proves that none of those took effect: the ledger accepts every repetition of a recorded merge.
func NewMergeRefusal(request *pomonav1.MergePatientsRequest, callErr error) (refusal Receipt, isRefusal bool) {
	reason := apierror.GetReason(callErr)
	refusal.Details.RefusedMerge = hex.EncodeToString(NewMerge(request).Digests)
	return refusal, reason == apierror.Conflict || reason == apierror.UnknownPatient
}

// NewStop returns the receipt of caller's stop of a study.
func NewStop(study string, caller identity.Principal) Receipt {
	details := Details{StoppedStudy: study}
	if caller.Role == identity.RoleResearcher {
		details.Researcher = caller.String()
	}
	return Receipt{Details: details}
}

// NewNodeAddition returns the receipt of a call that returned callErr. isNeeded is false unless it may have changed the members.
func NewNodeAddition(request *pomonav1.UpdateNodesRequest, callErr error) (receipt Receipt, isNeeded bool) {
	addition := new(NodeAddition)
	if callErr == nil {
		addition.AcceptedRequest = statestore.Marshal(request)
	}
	for _, node := range request.GetAddedNodes() {
		addition.NodeIDs = append(addition.NodeIDs, node.GetId())
	}
	isNeeded = len(addition.NodeIDs)+len(request.GetRemovedNodeIds()) > 0 && !IsRejection(callErr)
	return Receipt{Details: Details{NodeAddition: addition}}, isNeeded
}

// NewPublication returns the receipt of a manifest that is in force.
func NewPublication(manifest *identity.Manifest) Receipt {
	return Receipt{Details: Details{Publication: &Publication{manifest.EncodeGzip()}}}
}

// NewEnrollment returns the receipt of request, for hospital. It has only the name of a policy that policies lacks.
func NewEnrollment(request *pomonav1.EnrollPatientsRequest, hospital string, policies []*pomonav1.Policy) Receipt {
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
	receipt := Receipt{
		Hospital: hospital, Policy: policy.Name, IsShared: request.GetSharesPriorSpend(),
		Details: Details{Enrollment: &Enrollment{Policy: statestore.Marshal(policy), Digests: digests}},
	}
	for position, units := range priorSpendUnits {
		if units > 0 {
			receipt.Digests = append(receipt.Digests, digests[position*patient.DigestSize:][:patient.DigestSize]...)
			receipt.PriorSpendUnits = append(receipt.PriorSpendUnits, units)
		}
	}
	return receipt
}

// NewPolicyUpdate returns the receipt of a change of policy's ceiling, which is an enrollment of no token.
func NewPolicyUpdate(policy *pomonav1.Policy) Receipt {
	return NewEnrollment(&pomonav1.EnrollPatientsRequest{Policy: policy.GetName()}, "", []*pomonav1.Policy{policy})
}

// NewUnansweredPolicyUpdate returns the receipt of request, which may have taken effect although it has no response.
func NewUnansweredPolicyUpdate(request *pomonav1.UpdatePolicyRequest) Receipt {
	receipt := NewPolicyUpdate(&pomonav1.Policy{Name: request.GetName(), MaxAllowanceShare: request.GetMaxAllowanceShare()})
	receipt.Details.IsUnanswered = true
	return receipt
}

// AddResponse records the indexes, duplicate counts and conflicts. A conflict of a token without prior spend is one of policy.
func (enrollment *Enrollment) AddResponse(
	request *pomonav1.EnrollPatientsRequest, response *pomonav1.EnrollPatientsResponse,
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
