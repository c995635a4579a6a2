package secagg_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// BenchmarkRound times each party's work in a steady round, with 4 trustees, 5%
// dropout and hospitals of 20 to 47 clients. The vector has 4 coordinates except
// where a name gives another length.
func BenchmarkRound(b *testing.B) {
	for _, clientCount := range []int{2000, 20_000} {
		b.Run(fmt.Sprintf("clients=%d", clientCount), func(b *testing.B) {
			fixture := newFixture(b, 4, slices.Repeat([]int{20, 33, 47}, clientCount/100)...)
			attempt := fixture.startAttempt(b, 4)
			droppedIndexes := make([]int, clientCount/20)
			for index := range droppedIndexes {
				droppedIndexes[index] = 20 * index
			}
			closed := attempt.FinishUploads(b, droppedIndexes...)
			shares := fixture.revealShares(b, attempt, closed)
			requireSum(b, closed, shares, attempt.ExpectedSum)
			commit, revealRequest := fixture.commitRound(b, attempt, closed, []int{0, 1, 2})
			request, context := closed.BuildPrepareRequest(0), *attempt.GetContext()
			assignment := attempt.GetAssignment(1)
			b.Logf("degree %d, assignment %d B, record %d B, prepare request %d B, %d seeds",
				len(assignment.Neighbors), len(assignment.EncodeBytes()), len(request.Record),
				len(request.Record)+len(request.Roster)+len(request.SealedShares), len(shares[0])/secagg.SeedSize)
			entries := make([]secagg.RosterEntry, clientCount)
			for index := range entries {
				entries[index] = attempt.Roster.GetEntry(index * 7 % clientCount)
			}
			longRecord := *closed.Record
			longRecord.Context.Study.Settings.ParameterCount, longRecord.Context.Parameters.ParameterCount = 100_000, 100_000
			longSum := make([]uint32, longRecord.Context.GetMaskedLength())
			seeds := secagg.ReconstructSeeds(shares, []int{0, 1})
			addedSize := longRecord.GetAddedSeedCount() * secagg.SeedSize
			kernel.AddMasks(longSum[100_001:], 100_001, seeds[:addedSize])
			kernel.SubtractMasks(longSum[100_001:], 100_001, seeds[addedSize:])

			runStep := func(name string, step func() error) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						testutil.RequireNoError(b, step())
					}
				})
			}
			runStep("open", func() error {
				roster, err := secagg.NewRoster(entries)
				if err == nil {
					_, err = secagg.NewRound(fixture.Committee, context, roster)
				}
				return err
			})
			runStep("close", func() error { _, err := attempt.Close(); return err })
			runStep("prepare", func() error { _, err := fixture.trustees[0].Prepare(request, context.Study); return err })
			runStep("reveal", func() error { _, err := fixture.trustees[0].Reveal(revealRequest, commit); return err })
			runStep("reconstruct", func() error { secagg.ReconstructSeeds(shares, []int{1, 2}); return nil })
			runStep("unmask/length=100001", func() error {
				_, err := secagg.Unmask(&longRecord, secagg.PackVector(longSum, secagg.WholeBitWidth), shares)
				return err
			})
		})
	}
}

// BenchmarkMask times one client at degree 16.
func BenchmarkMask(b *testing.B) {
	fixture := newFixture(b, 4, 6, 6, 5)
	for _, vectorLength := range []int{4, 100_001} {
		b.Run(fmt.Sprintf("length=%d", vectorLength), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				attempt := fixture.startAttempt(b, vectorLength)
				assignment := attempt.GetAssignment(0)
				b.StartTimer()
				attempt.MaskVector(b, 0, assignment, attempt.ExpectedSum)
			}
		})
	}
}
