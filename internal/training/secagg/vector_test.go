package secagg

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// maskWords returns the upload of plaintext under the mask of seed, before packing, and its rounding errors.
func maskWords(plaintext []uint32, seed byte, bitWidth int) (masked, roundingErrors []uint32) {
	masked, roundingErrors = slices.Concat(plaintext, make([]uint32, CheckCoordinateCount)), make([]uint32, len(plaintext))
	masker := &Masker{addedSeeds: bytes.Repeat([]byte{seed}, seedSize), checkStart: len(plaintext)}
	masker.MaskBlock(masked, bitWidth, roundingErrors)
	return masked, roundingErrors
}

func TestSumOfAnyWidthsIsExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.SampledFrom([]int{2, 3, 17, 100, 254, 256, 700, wideningLength, 2*wideningLength + 5}).Draw(t, "length")
		widths := rapid.SliceOfN(rapid.SampledFrom(bitWidths), 1, 5).Draw(t, "widths")
		var sum Vector
		expected := make([]uint32, length+CheckCoordinateCount)
		for index, bitWidth := range widths {
			masked, _ := maskWords(make([]uint32, length), byte(index), bitWidth)
			kernel.AddVector(expected, masked)
			if index == 0 {
				sum = PackVector(masked, bitWidth)
			} else {
				sum.AddVector(PackVector(masked, bitWidth))
			}
		}
		expectedWidth := WholeBitWidth
		if slices.Min(widths) == slices.Max(widths) {
			expectedWidth = widths[0]
		}
		if length < BlockAlignment {
			expectedWidth = max(expectedWidth, halfBitWidth)
		}
		parsed, err := ParseVector(sum.Bytes, len(expected))
		if err != nil || parsed.BitWidth != expectedWidth || !bytes.Equal(parsed.Widen().Bytes, PackVector(expected, WholeBitWidth).Bytes) {
			t.Fatalf("sum has BitWidth %d and error %v, expected the sum of the words at %d", parsed.BitWidth, err, expectedWidth)
		}
	})
}

// Secrecy and the accounting rest on this: whoever has the whole upload can compute the rounded one.
func TestRoundedUploadIsFunctionOfWholeUpload(t *testing.T) {
	random, plaintext := rand.New(rand.NewPCG(1, 2)), make([]uint32, 1000)
	for index := range plaintext {
		plaintext[index] = random.Uint32()
	}
	for _, bitWidth := range bitWidths[1:] {
		expected, _ := maskWords(plaintext, 1, WholeBitWidth)
		kernel.RoundWords(expected[:len(plaintext)], nil, WholeBitWidth-bitWidth)
		if masked, _ := maskWords(plaintext, 1, bitWidth); !slices.Equal(masked, expected) {
			t.Errorf("bitWidth %d: the upload is not the whole upload with its update's coordinates rounded", bitWidth)
		}
	}
}

// A constant plaintext is the worst case for a rounding that the masks did not randomize.
func TestRoundingErrorIsUniformForConstantPlaintext(t *testing.T) {
	const length = 1 << 21
	for _, bitWidth := range bitWidths[1:] {
		_, roundingErrors := maskWords(slices.Repeat([]uint32{0x1234_5677}, length), 1, bitWidth)
		unit, sum := math.Ldexp(1, WholeBitWidth-bitWidth), 0.0
		for _, value := range roundingErrors {
			sum += float64(int32(value))
		}
		expectedVariance, variance := (unit*unit+2)/12, kernel.SumSquaredDifferences(roundingErrors, nil)/length
		if math.Abs(variance/expectedVariance-1) > 0.005 || math.Abs(sum) > 4*math.Sqrt(length*expectedVariance) {
			t.Errorf("bitWidth %d: mean is %v and variance %v, expected 0 and %v", bitWidth, sum/length, variance, expectedVariance)
		}
	}
}

func TestParseBitWidth(t *testing.T) {
	for value, expected := range map[uint32]int{0: 32, 8: 0, 11: 0, 12: 12, 15: 15, 17: 0, 16: 16, 20: 0, 24: 24, 32: 32, 40: 0} {
		if bitWidth, err := ParseBitWidth("bit_width", value); bitWidth != expected || (err == nil) != (expected != 0) {
			t.Errorf("value %d: bitWidth is %d with error %v, expected %d", value, bitWidth, err, expected)
		}
	}
}

func FuzzParseVector(f *testing.F) {
	for _, size := range []int{0, 20, 22, 24, 25} {
		f.Add(make([]byte, size), uint16(1))
	}
	f.Add(bytes.Repeat([]byte{1, 2, 3}, 156), uint16(273))
	f.Fuzz(func(t *testing.T, encoded []byte, parameterCount uint16) {
		maskedLength := int(parameterCount) + 1 + CheckCoordinateCount
		vector, err := ParseVector(encoded, maskedLength)
		if err != nil {
			return
		}
		words := make([]uint32, maskedLength)
		kernel.UnpackWords(words, vector.Widen().Bytes, wordSize)
		if repacked := PackVector(words, vector.BitWidth); vector.Length != maskedLength || !bytes.Equal(repacked.Bytes, encoded) {
			t.Errorf("%x has length %d and is repacked as %x, expected length %d", encoded, vector.Length, repacked.Bytes, maskedLength)
		}
	})
}
