package replicatedseeds

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/apierror"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/testutil"
)

const (
	vectorLength = minRangeLength + 67
	maskedLength = vectorLength + 4
)

// fault replaces a trustee's correct reveal.
type fault func(maskSum []byte) ([]byte, error)

func failCall([]byte) ([]byte, error) { return nil, apierror.New(apierror.Unavailable, "injected") }

func truncateSum(maskSum []byte) ([]byte, error) { return maskSum[1:], nil }

func reverseSum(maskSum []byte) ([]byte, error) {
	slices.Reverse(maskSum)
	return maskSum, nil
}

// runRound unmasks three clients' sum, and ends the test if a returned sum is wrong.
func runRound(t *testing.T, trusteeCount int, signerIndexes []int, faultsByTrustee map[int]fault) (callCount int, err error) {
	t.Helper()
	maskedSum, expectedSum, packages := make([]uint32, maskedLength), make([]uint32, vectorLength), make([][]byte, trusteeCount)
	for index := range expectedSum {
		expectedSum[index], maskedSum[index] = uint32(index), uint32(index)
	}
	for range 3 {
		seeds, seedsByTrustee := DrawSeeds(trusteeCount)
		kernel.AddMasks(maskedSum, 0, seeds)
		for trusteeIndex, heldSeeds := range seedsByTrustee {
			packages[trusteeIndex] = append(packages[trusteeIndex], heldSeeds...)
		}
	}
	var callCounter atomic.Int32
	callTrustee := func(trusteeIndex int, request *pomonav1.RevealSharesRequest) (*pomonav1.RevealSharesResponse, error) {
		callCounter.Add(1)
		maskSum, err := SumMasks(request, trusteeCount, trusteeIndex, packages[trusteeIndex], maskedLength)
		if injectFault := faultsByTrustee[trusteeIndex]; injectFault != nil {
			maskSum, err = injectFault(maskSum)
		}
		return &pomonav1.RevealSharesResponse{Shares: maskSum}, err
	}
	sum, err := Unmasker{trusteeCount, signerIndexes, &pomonav1.RevealSharesRequest{}, callTrustee}.UnmaskSum(maskedSum, vectorLength)
	if err == nil && !slices.Equal(sum, expectedSum) {
		t.Fatalf("signers %v of %d unmask a wrong sum", signerIndexes, trusteeCount)
	}
	return int(callCounter.Load()), err
}

func TestThresholdOfTrusteesUnmasksAndFewerLackASeed(t *testing.T) {
	for _, trusteeCount := range []int{4, 7} {
		seeds, seedsByTrustee := DrawSeeds(trusteeCount)
		for subset := range trusteeSet(1) << trusteeCount {
			signerIndexes, hasEverySeed := subset.listTrustees(), true
			for seed := range slices.Chunk(seeds, kernel.SeedSize) {
				hasEverySeed = hasEverySeed && slices.ContainsFunc(signerIndexes, func(index int) bool { return bytes.Contains(seedsByTrustee[index], seed) })
			}
			callCount, err := runRound(t, trusteeCount, signerIndexes, nil)
			if expected := len(signerIndexes) > trusteeCount/3; hasEverySeed != expected || (err == nil) != expected {
				t.Errorf("trustees %v of %d: hasEverySeed is %t and the error is %v, expected success %t", signerIndexes, trusteeCount, hasEverySeed, err, expected)
			}
			if err == nil && callCount != len(signerIndexes) {
				t.Errorf("trustees %v got %d calls, expected one each", signerIndexes, callCount)
			}
		}
	}
}

func TestCountHeldSeedsMatchesDrawSeeds(t *testing.T) {
	for _, trusteeCount := range []int{4, 7, 10} {
		_, seedsByTrustee := DrawSeeds(trusteeCount)
		for trusteeIndex, heldSeeds := range seedsByTrustee {
			if expectedSize := CountHeldSeeds(trusteeCount) * kernel.SeedSize; len(heldSeeds) != expectedSize {
				t.Errorf("trustee %d of %d holds %d bytes, expected %d", trusteeIndex, trusteeCount, len(heldSeeds), expectedSize)
			}
		}
	}
}

func TestUnmaskSumWithFaultySigners(t *testing.T) {
	for _, testCase := range []struct {
		name                string
		trusteeCount        int
		signerIndexes       []int
		faultsByTrustee     map[int]fault
		isUnmasked, isFinal bool
	}{
		{"unavailable", 4, []int{0, 2, 3}, map[int]fault{2: failCall}, true, false},
		{"wrong size", 4, []int{0, 2, 3}, map[int]fault{0: truncateSum}, true, false},
		{"wrong sum", 4, []int{0, 2, 3}, map[int]fault{3: reverseSum}, true, false},
		{"two of seven", 7, []int{0, 1, 3, 5, 6}, map[int]fault{1: failCall, 6: reverseSum}, true, false},
		{"too many wrong sums", 4, []int{0, 2, 3}, map[int]fault{0: reverseSum, 2: reverseSum}, false, true},
		{"a correct signer may return", 4, []int{0, 2, 3}, map[int]fault{0: reverseSum, 2: failCall}, false, false},
	} {
		_, err := runRound(t, testCase.trusteeCount, testCase.signerIndexes, testCase.faultsByTrustee)
		if (err == nil) != testCase.isUnmasked || errors.Is(err, ErrCheckFailed) != testCase.isFinal {
			t.Errorf("%s: error is %v, expected success %t and ErrCheckFailed %t", testCase.name, err, testCase.isUnmasked, testCase.isFinal)
		}
	}
}

func TestSumMasksRefusesInvalidParticipants(t *testing.T) {
	request := &pomonav1.RevealSharesRequest{}
	_, err := SumMasks(request, 4, 0, nil, 8)
	testutil.RequireErrorText(t, err, "expected only fixed32 field 1000")
	_, err = SumMasks(addParticipants(request, 0b0001), 4, 0, nil, 8)
	testutil.RequireErrorText(t, err, "none of the participants [0] holds seed 3")
}

// A reveal that does not depend on the survivors' order cannot select one of them.
func FuzzSumMasks(f *testing.F) {
	f.Add([]byte(addParticipants(&pomonav1.RevealSharesRequest{}, 0b1011).ProtoReflect().GetUnknown()))
	_, first := DrawSeeds(4)
	_, second := DrawSeeds(4)
	f.Fuzz(func(t *testing.T, unknownFields []byte) {
		request := &pomonav1.RevealSharesRequest{}
		request.ProtoReflect().SetUnknown(unknownFields)
		expected, _ := SumMasks(request, 4, 0, slices.Concat(first[0], second[0]), 8)
		if actual, _ := SumMasks(request, 4, 0, slices.Concat(second[0], first[0]), 8); !bytes.Equal(actual, expected) {
			t.Errorf("the reveal of the reordered survivors is %x, expected %x", actual, expected)
		}
	})
}

func TestIsClientConcealed(t *testing.T) {
	for _, testCase := range []struct {
		revealedSets [][]bool
		expected     bool
	}{
		{nil, true},
		{[][]bool{{true, true, false}}, true},
		{[][]bool{{false, true, true}}, true},
		{[][]bool{{true, false, false}}, false},
		{[][]bool{{true, true, true}, {false, true, true}}, false},
	} {
		if actual := IsClientConcealed(testCase.revealedSets, 0); actual != testCase.expected {
			t.Errorf("revealedSets %v: IsClientConcealed of client 0 is %t, expected %t", testCase.revealedSets, actual, testCase.expected)
		}
	}
}
