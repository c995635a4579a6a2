package rlwe

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/privacy/noise"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var isFullSize = flag.Bool("full-size", false, "sum 2,000 vectors of 1M parameters in TestSumIsExact")

// random draws the inputs of the tests, which do not run in parallel.
var random = rand.New(rand.NewPCG(1, 2))

func generateResidues(length int) []uint32 {
	values := make([]uint32, length)
	for index := range values {
		values[index] = random.Uint32N(Modulus)
	}
	return values
}

// TestMaskIsRingProduct evaluates each block at every root of X^n + 1 by Horner's rule.
func TestMaskIsRingProduct(t *testing.T) {
	public, secret, mask := generateResidues(groupLength), generateResidues(Dimension), make([]uint32, groupLength)
	ApplyMask(mask, public, (*[Dimension]uint32)(secret), true)
	root := findRootOfUnity()
	for index := range groupLength {
		point, actual := computePower(root, 2*reverseIndex(index/laneCount)+1), uint64(0)
		for degree := Dimension - 1; degree >= 0; degree-- {
			actual = (actual*point + uint64(mask[degree*laneCount+index%laneCount])) % Modulus
		}
		if expected := uint64(
			public[index],
		) * uint64(
			secret[index/laneCount],
		) % Modulus * Dimension % Modulus; actual != expected {
			t.Fatalf("evaluation %d is %d, expected %d", index, actual, expected)
		}
	}
}

func TestVectorPathMatchesPortablePath(t *testing.T) {
	boundaries := []uint32{0, 1, Modulus / 2, Modulus/2 + 1, 1 << 31, Modulus - 1, Modulus, 1<<32 - 1}
	for trial := range 200 {
		public, secret, actual := generateResidues(
			groupLength,
		), generateResidues(
			Dimension,
		), generateResidues(
			groupLength,
		)
		if trial < 72 {
			public, secret = slices.Repeat(
				boundaries[trial/2%6:][:1],
				groupLength,
			), slices.Repeat(
				boundaries[trial/12:][:1],
				Dimension,
			)
			actual = slices.Repeat(boundaries, Dimension)
		}
		expected := slices.Clone(actual)
		ApplyMask(actual, public, (*[Dimension]uint32)(secret), trial%2 == 0)
		newGroupMasker(
			(*[Dimension]uint32)(secret),
			trial%2 == 0,
		)(
			(*[groupLength]uint32)(expected),
			(*[groupLength]uint32)(public),
		)
		if !slices.Equal(actual, expected) {
			t.Fatalf("trial %d: ApplyMask differs from the portable path", trial)
		}
	}
	for _, initial := range boundaries[:6] {
		sum, addend := slices.Repeat([]uint32{initial}, 24), slices.Repeat(boundaries, 3)
		AddResidues(sum, addend)
		for index := range sum {
			if expected := uint32((uint64(initial) + uint64(addend[index])) % Modulus); sum[index] != expected {
				t.Fatalf("%d + %d is %d, expected %d", initial, addend[index], sum[index], expected)
			}
		}
	}
}

// uploadVectors drops every 20th client. expectedSum is the plain sum modulo 2^32.
func uploadVectors(
	t testing.TB,
	attempt *Attempt,
	clientCount, vectorLength int,
	sigma uint32,
) (survivors []Contribution, maskedSum, expectedSum []uint32) {
	maskedSum, expectedSum = make([]uint32, vectorLength+CheckCount), make([]uint32, vectorLength)
	vector := slices.Clone(maskedSum)
	for clientIndex := range clientCount {
		kernel.ExpandMask(vector, 0, &[16]byte{byte(clientIndex), byte(clientIndex >> 8)})
		for index, value := range vector {
			vector[index] = uint32(int32(value) >> 12)
		}
		testutil.RequireNoError(t, noise.AddGaussian(vector[:vectorLength], sigma))
		if clientIndex%20 == 0 {
			attempt.MaskVector(clientIndex, vector)
			continue
		}
		kernel.AddVector(expectedSum, vector[:vectorLength])
		survivors = append(survivors, attempt.MaskVector(clientIndex, vector))
		AddResidues(maskedSum, vector)
	}
	return survivors, maskedSum, expectedSum
}

// prepareQuorum prepares with 2f + 1 randomly chosen trustees.
func prepareQuorum(t testing.TB, attempt *Attempt, survivors []Contribution) (hashes []Hash, replies [][]*Key) {
	hashesByTrustee := map[int][]Hash{}
	for _, trusteeIndex := range random.Perm(attempt.TrusteeCount)[:2*attempt.FaultCount+1] {
		sums, hashes, err := attempt.PrepareSums(trusteeIndex, survivors)
		testutil.RequireNoError(t, err)
		hashesByTrustee[trusteeIndex], replies = hashes, append(replies, sums)
	}
	hashes, err := attempt.SelectHashes(hashesByTrustee)
	testutil.RequireNoError(t, err)
	return hashes, replies
}

// TestSumIsExact has 5% dropout, f absent trustees and f trustees that reveal incorrect sums.
func TestSumIsExact(t *testing.T) {
	parameters, err := quantization.DeriveParameters(
		quantization.Settings{
			ParameterCount:  1e6,
			ClipNorm:        1,
			NoiseMultiplier: 400,
			MaxCohortSize:   3e6,
			MaxDropout:      0.3,
		},
		2000,
		160,
	)
	testutil.RequireNoError(t, err)
	clientCount, vectorLength := 100, 20_001
	if *isFullSize {
		clientCount, vectorLength = 2000, 1_000_001
	}
	for _, test := range []struct {
		faultCount, clientCount, vectorLength int
		sigma                                 uint32
	}{
		{2, clientCount, vectorLength, parameters.Sigma},
		{1, 40, 301, 16},
		{3, 40, groupLength, 16},
		{4, 21, groupLength + 1, 1 << 25},
		{2, 2, 50_000, 1 << 28},
	} {
		attempt := NewAttempt(test.faultCount, test.vectorLength)
		survivors, maskedSum, expectedSum := uploadVectors(t, attempt, test.clientCount, test.vectorLength, test.sigma)
		hashes, replies := prepareQuorum(t, attempt, survivors)
		for _, sum := range slices.Concat(replies[:test.faultCount]...) {
			if sum != nil {
				sum[0] ^= 1
			}
		}
		sum, err := attempt.UnmaskSum(maskedSum, hashes, replies)
		if err != nil || !slices.Equal(sum, expectedSum) {
			t.Fatalf("%+v: sum differs from expectedSum, error %v", test, err)
		}
		hashes, replies = prepareQuorum(t, attempt, survivors[1:])
		if _, err := attempt.UnmaskSum(maskedSum, hashes, replies); err == nil {
			t.Fatalf("%+v: UnmaskSum accepted an upload outside the survivor set", test)
		}
	}
}

func TestPrepareNamesClientWithInconsistentSeed(t *testing.T) {
	attempt := NewAttempt(2, 100)
	survivors, _, _ := uploadVectors(t, attempt, 10, 100, 16)
	survivor := survivors[2]
	aead := attempt.newShareAEAD(survivor.ClientIndex, 0)
	seeds, err := aead.Open(nil, zeroNonce, survivor.SealedSeeds[0], survivor.SeedHashes)
	testutil.RequireNoError(t, err)
	seeds[0] ^= 1
	survivor.SealedSeeds[0] = aead.Seal(nil, zeroNonce, seeds, survivor.SeedHashes)
	if _, _, err := attempt.PrepareSums(0, survivors); err == nil || !strings.HasPrefix(err.Error(), "client 3: seed") {
		t.Fatalf("error is %v, expected a seed mismatch of client 3", err)
	}
}

// TestCheckCoordinatesAloneAcceptIncorrectSum shows why the hashes are required: the mask is linear,
// so a key error in the null space of the checked coordinates passes the check.
func TestCheckCoordinatesAloneAcceptIncorrectSum(t *testing.T) {
	const vectorLength = 50_000
	attempt := NewAttempt(1, vectorLength)
	survivors, maskedSum, expectedSum := uploadVectors(t, attempt, 10, vectorLength, 16)
	hashes, replies := prepareQuorum(t, attempt, survivors)
	var matrix [CheckCount][CheckCount + 1]uint64
	for column := range CheckCount + 1 {
		mask, secret := make([]uint32, vectorLength), new([Dimension]uint32)
		secret[column] = 1
		ApplyMask(mask, attempt.Public, secret, true)
		for row := range matrix {
			matrix[row][column] = uint64(mask[getCheckedIndex(row, vectorLength)])
		}
	}
	for pivot := range matrix {
		inverse := computePower(matrix[pivot][pivot], Modulus-2)
		for column, value := range matrix[pivot] {
			matrix[pivot][column] = value * inverse % Modulus
		}
		for row := range matrix {
			if factor := Modulus - matrix[row][pivot]; row != pivot {
				for column, value := range matrix[pivot] {
					matrix[row][column] = (matrix[row][column] + factor*value) % Modulus
				}
			}
		}
	}
	keyError := []uint32{CheckCount: Modulus - 1}
	for row := range matrix {
		keyError[row] = uint32(matrix[row][CheckCount])
	}
	subsetIndex := slices.IndexFunc(replies[0], func(sum *Key) bool { return sum != nil })
	AddResidues(replies[0][subsetIndex][:len(keyError)], keyError)
	if sum, err := attempt.UnmaskSum(maskedSum, hashes, replies); err != nil || !slices.Equal(sum, expectedSum) {
		t.Fatalf("with hashes, sum differs from expectedSum, error %v", err)
	}
	hashes[subsetIndex] = replies[0][subsetIndex].computeHash()
	sum, err := attempt.UnmaskSum(maskedSum, hashes, replies)
	if err != nil || slices.Equal(sum, expectedSum) {
		t.Fatalf("without hashes, expected an incorrect sum and no error; error is %v", err)
	}
}

func BenchmarkRLWE(b *testing.B) {
	for _, vectorLength := range []int{10_001, 100_001, 1_000_001} {
		attempt := NewAttempt(2, vectorLength)
		survivors, maskedSum, _ := uploadVectors(b, attempt, 4, vectorLength, 1000)
		hashes, replies := prepareQuorum(b, attempt, survivors)
		vector := generateResidues(len(maskedSum))
		runStep := func(name string, step func()) {
			b.Run(fmt.Sprintf("%s/length=%d", name, vectorLength), func(b *testing.B) {
				for b.Loop() {
					step()
				}
			})
		}
		runStep("mask", func() { attempt.MaskVector(1, vector) })
		runStep(
			"unmask",
			func() { _, err := attempt.UnmaskSum(maskedSum, hashes, replies); testutil.RequireNoError(b, err) },
		)
		if vectorLength < 1e6 {
			continue
		}
		runStep("expandPublic", func() { ExpandPublicPolynomials("deployment", vectorLength) })
		runStep("addModQ", func() { AddResidues(vector, maskedSum) })
		runStep("addMod32", func() { kernel.AddVector(vector, maskedSum) })
	}
	for faultCount := 1; faultCount <= 4; faultCount++ {
		b.Run(fmt.Sprintf("prepare/f=%d", faultCount), func(b *testing.B) {
			attempt := NewAttempt(faultCount, 4)
			survivors, _, _ := uploadVectors(b, attempt, 2000, 4, 16)
			for b.Loop() {
				digest := sha256.New()
				for _, survivor := range survivors {
					digest.Write(survivor.SeedHashes)
					digest.Write(survivor.SealedSeeds[0])
				}
				_, _, err := attempt.PrepareSums(0, survivors)
				testutil.RequireNoError(b, err)
			}
			sealedSize := len(survivors[0].SealedSeeds[0])
			b.ReportMetric(float64(len(survivors[0].SeedHashes)+attempt.TrusteeCount*sealedSize), "clientBytes")
			b.ReportMetric(float64((sealedSize/16-1)*4*keyLength), "revealBytes")
		})
	}
}
