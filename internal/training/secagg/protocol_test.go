package secagg_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/training/secagg/secaggtest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// TestMain fixes rapid's seed, unless RAPID_SEED or -rapid.seed gives another.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", cmp.Or(os.Getenv("RAPID_SEED"), "1")); err != nil {
		panic(err)
	}
	m.Run()
}

// fixture is a consortium with in-process trustees.
type fixture struct {
	*secaggtest.Consortium
	trustees   []*secagg.Trustee
	roundCount uint64
}

func newFixture(t testing.TB, trusteeCount int, hospitalSizes ...int) *fixture {
	fixture := &fixture{Consortium: secaggtest.NewConsortium(t, trusteeCount, hospitalSizes...)}
	for trusteeIndex := range trusteeCount {
		fixture.trustees = append(fixture.trustees, fixture.newTrustee(t, trusteeIndex))
	}
	return fixture
}

func (fixture *fixture) newTrustee(t testutil.T, trusteeIndex int) *secagg.Trustee {
	trustee, err := secagg.NewTrustee(fixture.Committee, fixture.Deployment.TrusteeKeys[trusteeIndex])
	testutil.RequireNoError(t, err)
	return trustee
}

func (fixture *fixture) newContext(t testutil.T, vectorLength int) secagg.Context {
	fixture.roundCount++
	context := secagg.Context{Round: fixture.roundCount, Attempt: 1}
	_, context.Study = secaggtest.NewSpec(t, "sepsis", vectorLength)
	for _, trustee := range fixture.trustees {
		context.TrusteeNonces = append(context.TrusteeNonces, trustee.GetNonce())
	}
	return context
}

func (fixture *fixture) startAttempt(t testutil.T, vectorLength int) *secaggtest.Attempt {
	return fixture.StartAttempt(t, fixture.newContext(t, vectorLength), fixture.Members)
}

// sendPrepare repeats request once, after adding the keys that the trustee lacks.
func (fixture *fixture) sendPrepare(
	t testutil.T, attempt *secaggtest.Attempt, trusteeIndex int, request *pomonav1.PrepareRoundRequest,
) (*pomonav1.PrepareRoundResponse, error) {
	trustee, study := fixture.trustees[trusteeIndex], attempt.GetContext().Study
	response, err := trustee.Prepare(request, study)
	if len(response.GetMissingKeyIndexes()) == 0 {
		return response, err
	}
	for _, clientIndex := range response.GetMissingKeyIndexes() {
		testutil.RequireNoError(t, trustee.AddClientKey(attempt.Members[clientIndex].Key))
	}
	return trustee.Prepare(request, study)
}

// commitRound prepares closed at the given trustees.
func (fixture *fixture) commitRound(
	t testutil.T, attempt *secaggtest.Attempt, closed *secagg.ClosedRound, signers []int,
) (*pomonav1.GetCommittedRoundResponse, *pomonav1.RevealSharesRequest) {
	t.Helper()
	responses := map[int]*pomonav1.PrepareRoundResponse{}
	for _, trusteeIndex := range signers {
		response, err := fixture.sendPrepare(t, attempt, trusteeIndex, closed.BuildPrepareRequest(trusteeIndex))
		testutil.RequireNoError(t, err)
		if !fixture.Committee.VerifySignature(trusteeIndex, closed.Digest, response.GetSignature()) {
			t.Fatal(fmt.Sprintf("trustee %d answered %v, expected a valid signature", trusteeIndex, response))
		}
		responses[trusteeIndex] = response
	}
	return attempt.BuildCommit(closed, responses)
}

// revealShares commits closed with a minimal quorum, and returns its shares.
func (fixture *fixture) revealShares(t testutil.T, attempt *secaggtest.Attempt, closed *secagg.ClosedRound) map[int][]byte {
	t.Helper()
	signers := closed.Record.Context.ListTrustees()[:fixture.Committee.GetQuorum()]
	commit, request := fixture.commitRound(t, attempt, closed, signers)
	shares := map[int][]byte{}
	for _, trusteeIndex := range signers {
		var err error
		shares[trusteeIndex], err = fixture.trustees[trusteeIndex].Reveal(request, commit)
		testutil.RequireNoError(t, err)
	}
	return shares
}

// requireSum unmasks from the record's encoding, as a successor aggregator would.
func requireSum(t testutil.T, closed *secagg.ClosedRound, shares map[int][]byte, expectedSum []uint32) {
	t.Helper()
	record, err := secagg.ParseRecord(closed.Record.EncodeBytes())
	testutil.RequireNoError(t, err)
	sum, err := secagg.Unmask(record, closed.MaskedSum, shares)
	testutil.RequireNoError(t, err)
	if !slices.Equal(sum, expectedSum) {
		t.Fatal(fmt.Sprintf("sum of length %d differs from the plain sum of length %d", len(sum), len(expectedSum)))
	}
}

func TestSumIsExactWithDropoutAtEveryStage(t *testing.T) {
	t.Parallel()
	const (
		absent = iota
		dropsAfterJoin
		dropsAfterMask
		uploadsLate
		uploadsThroughRelay
		uploadsDirectly
	)
	stages := rapid.SampledFrom(slices.Concat([]int{uploadsThroughRelay, uploadsThroughRelay}, slices.Repeat([]int{uploadsDirectly}, 12),
		[]int{absent, dropsAfterJoin, dropsAfterMask, uploadsLate}))
	for _, fixture := range []*fixture{newFixture(t, 4, 16, 12, 8, 6, 4), newFixture(t, 7, 4, 3, 3, 2)} {
		unmaskedCount := 0
		rapid.Check(t, func(t *rapid.T) {
			stagesByKey := map[secagg.KeyID]int{}
			var members []secaggtest.Member
			joinedCounts := map[string]int{}
			for _, member := range fixture.Members {
				// Two clients of each hospital always join, so that the roster is valid.
				stagesByKey[member.Key.ID] = stages.Draw(t, "stage")
				if hospital := member.Key.Principal.Hospital; stagesByKey[member.Key.ID] != absent || joinedCounts[hospital] < 2 {
					members = append(members, member)
					joinedCounts[hospital]++
				}
			}
			// Up to f trustees miss the open or the prepare, and f others the reveal.
			faultCount := fixture.Committee.GetThreshold() - 1
			context := fixture.newContext(t, rapid.IntRange(2, 40).Draw(t, "vectorLength"))
			trusteeOrder := rapid.Permutation(context.ListTrustees()).Draw(t, "trusteeOrder")
			for _, trusteeIndex := range trusteeOrder[:rapid.IntRange(0, faultCount).Draw(t, "unreachableCount")] {
				context.TrusteeNonces[trusteeIndex] = secagg.Nonce{}
			}
			attempt := fixture.StartAttempt(t, context, members)

			var relayed []secagg.Contribution
			relayedSum := make([]uint32, attempt.GetContext().GetMaskedLength())
			lateUploads := map[int]secagg.Contribution{}
			survivorCounts := map[string]int{}
			for clientIndex, member := range attempt.Members {
				stage, vector := stagesByKey[member.Key.ID], attempt.GenerateVector(clientIndex)
				switch stage {
				case dropsAfterMask:
					attempt.MaskVector(t, clientIndex, attempt.GetAssignment(clientIndex), vector)
				case uploadsLate:
					lateUploads[clientIndex], _ = attempt.MaskVector(t, clientIndex, attempt.GetAssignment(clientIndex), vector)
				case uploadsThroughRelay:
					contribution, masked := attempt.MaskVector(t, clientIndex, attempt.GetAssignment(clientIndex), vector)
					relayed = append(relayed, contribution)
					kernel.AddVector(relayedSum, masked)
					kernel.AddVector(attempt.ExpectedSum, vector)
				case uploadsDirectly:
					attempt.UploadVector(t, clientIndex, vector)
				}
				if stage >= uploadsThroughRelay {
					survivorCounts[member.Key.Principal.Hospital]++
				}
			}
			if relayed != nil {
				_, err := attempt.AddUpload(relayed, secagg.PackVector(relayedSum, secagg.WholeBitWidth))
				testutil.RequireNoError(t, err)
			}
			honestCount := -slices.Max(append(slices.Collect(maps.Values(survivorCounts)), 0))
			for _, count := range survivorCounts {
				honestCount += count
			}
			closed, err := attempt.Close()
			if errors.Is(err, secagg.ErrUnsafeSurvivors) {
				return
			}
			testutil.RequireNoError(t, err)
			if closed.HonestSurvivorCount != honestCount || honestCount < attempt.GetContext().Parameters.MinHonestSurvivors {
				t.Fatalf("HonestSurvivorCount is %d, expected %d and at least h", closed.HonestSurvivorCount, honestCount)
			}
			for _, contribution := range lateUploads {
				if _, err := attempt.AddUpload([]secagg.Contribution{contribution}, secagg.PackVector(relayedSum, secagg.WholeBitWidth)); !errors.Is(err, secagg.ErrRoundClosed) {
					t.Fatalf("late upload: error %v, expected ErrRoundClosed", err)
				}
			}

			commit, request := fixture.commitRound(t, attempt, closed, trusteeOrder[faultCount:])
			shares := map[int][]byte{}
			for _, trusteeIndex := range trusteeOrder[2*faultCount:] {
				// A trustee that restarted after the commit can still reveal.
				shares[trusteeIndex], err = fixture.newTrustee(t, trusteeIndex).Reveal(request, commit)
				testutil.RequireNoError(t, err)
			}
			requireSum(t, closed, shares, attempt.ExpectedSum)
			unmaskedCount++
		})
		if unmaskedCount < 50 {
			t.Errorf("%d rounds reached the unmasking, expected at least 50", unmaskedCount)
		}
	}
}

func TestSumIsExactAroundEveryBlockSize(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t, 4, 2, 2, 2)
	// An AES block, crypto/aes's eight-block stride, a chunk, and one and two ranges.
	for _, blockLength := range []int{4, 32, 1024, 16384, 32768} {
		for vectorLength := max(2, blockLength-secagg.CheckCoordinateCount-1); vectorLength <= blockLength+1; vectorLength++ {
			attempt := fixture.startAttempt(t, vectorLength)
			closed := attempt.FinishUploads(t, 2)
			requireSum(t, closed, fixture.revealShares(t, attempt, closed), attempt.ExpectedSum)
		}
	}
}

func TestThreeClientsCompleteAThousandRounds(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t, 4, 1, 1, 1)
	for range 1000 {
		attempt := fixture.startAttempt(t, 3)
		closed := attempt.FinishUploads(t)
		commit, request := fixture.commitRound(t, attempt, closed, []int{0, 1, 3})
		shares := map[int][]byte{}
		for _, trusteeIndex := range []int{1, 3} {
			var err error
			shares[trusteeIndex], err = fixture.trustees[trusteeIndex].Reveal(request, commit)
			testutil.RequireNoError(t, err)
		}
		requireSum(t, closed, shares, attempt.ExpectedSum)
	}
}

func TestTwoThousandClientsSumExtremeValues(t *testing.T) {
	t.Parallel()
	const clientCount, droppedCount = 2000, 100
	const largestValue = math.MaxInt32 / (clientCount - droppedCount)
	fixture := newFixture(t, 4, slices.Repeat([]int{clientCount / 50}, 50)...)
	values := []int64{largestValue, -largestValue, math.MaxInt32, math.MinInt32, -1, 0}
	attempt := fixture.startAttempt(t, len(values))
	var vector, expectedSum []uint32
	for _, value := range values {
		vector = append(vector, uint32(value))
		expectedSum = append(expectedSum, uint32(value*(clientCount-droppedCount)))
	}
	var uploads sync.WaitGroup
	for firstIndex := range 4 {
		uploads.Go(func() {
			for clientIndex := droppedCount + firstIndex; clientIndex < clientCount; clientIndex += 4 {
				assignment := attempt.GetAssignment(clientIndex)
				attempt.Members[clientIndex].Client.AddPublicPairSecrets(assignment.Neighbors)
				contribution, masked := attempt.MaskVector(t, clientIndex, assignment, vector)
				if _, err := attempt.AddUpload([]secagg.Contribution{contribution}, secagg.PackVector(masked, secagg.WholeBitWidth)); err != nil {
					t.Error(err)
				}
				// The sizes at degree 32 follow from these: 96 bytes for each further neighbor.
				if size := len(assignment.EncodeBytes()) + len(contribution.SealedShares) + 96*(32-len(assignment.Neighbors)); size > 4500 {
					t.Errorf("assignment and shares take %d bytes at degree 32, expected at most 4500", size)
				}
			}
		})
	}
	uploads.Wait()
	closed, err := attempt.Close()
	testutil.RequireNoError(t, err)
	requireSum(t, closed, fixture.revealShares(t, attempt, closed), expectedSum)
}

func TestUnmaskSurvivesWrongShares(t *testing.T) {
	fixture := newFixture(t, 7, 3, 3, 3)
	attempt := fixture.startAttempt(t, 9)
	closed := attempt.FinishUploads(t, 4)
	shares := fixture.revealShares(t, attempt, closed)

	shares[0][0] ^= 1
	shares[2][len(shares[2])-1] ^= 0x80
	requireSum(t, closed, shares, attempt.ExpectedSum)

	shares[4][20] ^= 1
	if sum, err := secagg.Unmask(closed.Record, closed.MaskedSum, shares); !errors.Is(err, secagg.ErrCheckFailed) || sum != nil {
		t.Errorf("3 of 5 trustees wrong: sum %v, error %v; expected ErrCheckFailed", sum, err)
	}
	shares[0], shares[2], shares[4] = nil, shares[2][1:], append(shares[4], 0)
	if _, err := secagg.Unmask(closed.Record, closed.MaskedSum, shares); !errors.Is(err, secagg.ErrTooFewShares) {
		t.Errorf("2 shares of the right size: error %v, expected ErrTooFewShares", err)
	}
	_, err := secagg.Unmask(closed.Record, secagg.Vector{
		Length: closed.MaskedSum.Length - 1, BitWidth: secagg.WholeBitWidth, Bytes: closed.MaskedSum.Bytes[4:],
	}, shares)
	requireErrorText(t, err, "maskedSum has length 12, expected 13")
}

func TestUnmaskDetectsVectorAddedTwice(t *testing.T) {
	fixture := newFixture(t, 4, 2, 2, 2)
	attempt := fixture.startAttempt(t, 9)
	contribution, masked := attempt.MaskVector(t, 0, attempt.GetAssignment(0), attempt.GenerateVector(0))
	kernel.AddVector(masked, masked)
	_, err := attempt.AddUpload([]secagg.Contribution{contribution}, secagg.PackVector(masked, secagg.WholeBitWidth))
	testutil.RequireNoError(t, err)
	closed := attempt.FinishUploads(t, 0)
	if _, err := secagg.Unmask(
		closed.Record, closed.MaskedSum, fixture.revealShares(t, attempt, closed),
	); !errors.Is(err, secagg.ErrCheckFailed) {
		t.Errorf("error %v, expected ErrCheckFailed", err)
	}
}

func TestUploadIsAddedWholeOrNotAtAll(t *testing.T) {
	fixture := newFixture(t, 4, 2, 2, 2)
	attempt := fixture.startAttempt(t, 5)
	first, firstMasked := attempt.MaskVector(t, 0, attempt.GetAssignment(0), attempt.ExpectedSum)
	second, secondMasked := attempt.MaskVector(t, 1, attempt.GetAssignment(1), attempt.ExpectedSum)
	if acceptedCount, err := attempt.AddUpload([]secagg.Contribution{first}, secagg.PackVector(firstMasked, secagg.WholeBitWidth)); err != nil || acceptedCount != 1 {
		t.Fatalf("acceptedCount %d, error %v; expected 1", acceptedCount, err)
	}
	for expectedText, contributions := range map[string][]secagg.Contribution{
		"0 contributors":              nil,
		"ClientIndex 1":               {second, second},
		"ClientIndex 6":               {second, {ClientIndex: 6}},
		"ClientIndex -1":              {{ClientIndex: -1}},
		"has 447 bytes, expected 448": {{ClientIndex: 1, SealedShares: second.SealedShares[1:]}},
		"accepted clients [0]":        {second, first},
	} {
		_, err := attempt.AddUpload(contributions, secagg.PackVector(secondMasked, secagg.WholeBitWidth))
		requireErrorText(t, err, expectedText)
	}
	_, err := attempt.AddUpload([]secagg.Contribution{second}, secagg.PackVector(secondMasked[1:], secagg.WholeBitWidth))
	requireErrorText(t, err, "length 8, expected 9")
	_, err = attempt.AddUpload([]secagg.Contribution{second}, secagg.PackVector(secondMasked, secagg.WholeBitWidth))
	testutil.RequireNoError(t, err)

	closed := attempt.FinishUploads(t, 0, 1)
	var overlap *secagg.OverlapError
	if _, err := attempt.AddUpload([]secagg.Contribution{first}, secagg.PackVector(firstMasked, secagg.WholeBitWidth)); !errors.As(err, &overlap) ||
		!slices.Equal(overlap.AcceptedIndexes, []int{0}) {
		t.Errorf("resend after Close: error %v, expected an overlap with client 0", err)
	}
	requireSum(t, closed, fixture.revealShares(t, attempt, closed), attempt.ExpectedSum)
}
