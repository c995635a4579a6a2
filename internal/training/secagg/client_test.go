package secagg_test

import (
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestMasksAppliedInBlocksCancel(t *testing.T) {
	fixture := newFixture(t, 4, 1, 1, 1)
	for _, blockLength := range []int{1, 128, 299, 300, 302} {
		attempt := fixture.startAttempt(t, 300)
		for _, neighbor := range attempt.Members[1:] {
			testutil.RequireNoError(t, attempt.Members[0].Client.AddNeighborKey(neighbor.Key))
		}
		masker, sealedShares, err := attempt.Sessions[0].StartMasking(attempt.GetAssignment(0))
		testutil.RequireNoError(t, err)
		vector := attempt.GenerateVector(0)
		kernel.AddVector(attempt.ExpectedSum, vector)
		vector = append(vector, slices.Repeat([]uint32{7}, secagg.CheckCoordinateCount)...)
		for block := range slices.Chunk(vector, blockLength) {
			masker.MaskBlock(block, secagg.WholeBitWidth, nil)
		}
		_, err = attempt.AddUpload([]secagg.Contribution{{SealedShares: sealedShares}}, secagg.PackVector(vector, secagg.WholeBitWidth))
		testutil.RequireNoError(t, err)
		closed := attempt.FinishUploads(t, 0)
		requireSum(t, closed, fixture.revealShares(t, attempt, closed), attempt.ExpectedSum)
	}
}
