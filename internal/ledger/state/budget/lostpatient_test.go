package budget

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// North stated 20 units for the duplicate, and then 30 for the kept token, which the restore could not enroll.
func TestLostKeptTokenGetsItsMergeAndValueAtEnrollment(t *testing.T) {
	for isSeparate, expectedUnits := range map[bool]uint64{true: 50, false: 30} {
		shard, digest := newSecondVersionRestore(t, 0), makeDigests([]int{0})
		versioned.WriteVersion(shard.store, clusterversion.Third)
		shard.ReplayMerge(&statev1.UpdateMerge{TokenDigest: digest, State: &statev1.MergeState{TokenCount: 2}}, nil)
		shard.RestoreDeclaration(Declaration{Digest: patient.Digest(digest), Hospital: "north", Units: 30, Order: 8, IsSeparate: isSeparate})
		shard.mustApply(testValue{"south", 0, 8, false}.makeCommand())
		shard.expectRemaining(0)

		duplicate := &statev1.TokenPriorSpend{Values: []*statev1.PriorSpendValue{{Hospital: "north", Units: 20, Order: 8}}}
		shard.mustApply(makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2, Finished: true, Duplicates: []*statev1.TokenPriorSpend{duplicate}}))
		shard.expectRemaining(100 - expectedUnits)
	}
}
