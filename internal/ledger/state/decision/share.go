package decision

import (
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// From cluster version 3, one tenant may hold shareFactor times what is still free of a limit. So it can use 4/5 of
// the limit, and n tenants converge to equal shares that leave 1/(4n + 1) for the others.
const shareFactor = 4

func exceedsShare(tenantAmount, freeAmount int64) bool { return tenantAmount > shareFactor*freeAmount }

// addUndecidedCount ignores the outcome of an attempt.
func (group *Group) addUndecidedCount(outcome *pomonav1.Outcome, count int) {
	if id := outcome.GetTransaction(); id != nil {
		group.undecidedCountsByHospital[id.Hospital] += count
	}
}

// checkTransactionShare takes the empty hospital for the operator.
func (group *Group) checkTransactionShare(hospital string) *statev1.DecisionResult {
	count := group.undecidedCountsByHospital[hospital]
	if !exceedsShare(int64(count+1), int64(MaxUndecidedCount-group.transactions.Len()-1)) || !group.hasThirdVersion() {
		return nil
	}
	return reject(apierror.Overloaded,
		"the caller has %d undecided transactions, which is its share of the %d of decision group %d: commit or release them",
		count, MaxUndecidedCount, group.id)
}

func (group *Group) checkStudyShare(command *statev1.CreateStudy) *statev1.DecisionResult {
	var count int64
	for study := range group.studies.IterateUnordered() {
		if study.Definition.Owner == command.Owner {
			count++
		}
	}
	if !exceedsShare(count+1, int64(MaxStudyCount-group.studies.Len()-1)) || !group.hasThirdVersion() {
		return nil
	}
	return reject(apierror.InvalidArgument, "name %q maps to decision group %d, in which %s has %d studies, which is its share of %d",
		command.Name, group.id, command.Owner, count, MaxStudyCount)
}

// checkStagingShare divides half of each staging limit among the tenants. The other half is for the blobs of rounds.
func (group *Group) checkStagingShare(command *statev1.StageChunk) *statev1.DecisionResult {
	if command.Tenant == "" {
		return nil
	}
	tenantBytes, tenantCount := int64(command.Blob.SizeBytes), int64(1)
	freeBytes, freeCount := maxStagedBytes/2-tenantBytes, maxStagedCount/2-tenantCount
	for staged := range group.stagedBlobs.IterateUnordered() {
		if staged.Tenant != "" {
			freeBytes, freeCount = freeBytes-int64(staged.Blob.SizeBytes), freeCount-1
		}
		if staged.Tenant == command.Tenant {
			tenantBytes, tenantCount = tenantBytes+int64(staged.Blob.SizeBytes), tenantCount+1
		}
	}
	if !exceedsShare(tenantBytes, freeBytes) && !exceedsShare(tenantCount, freeCount) {
		return nil
	}
	return reject(apierror.Overloaded, "%s would have %d bytes staged in %d blobs, which exceeds its share of decision group %d",
		command.Tenant, tenantBytes, tenantCount, group.id)
}
