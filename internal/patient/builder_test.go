package patient_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/pomona-consortium/pomona/internal/patient"
)

func TestSetBuilderEncodesAsTheLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var builder patient.SetBuilder
	for range 200 {
		expected, maxGap := patient.NewSet(), uint32(1)<<random.IntN(12)
		firstIndex := patient.MakeIndex(random.Uint32N(200), 0)
		for range random.IntN(1 << random.IntN(12)) {
			members := random.Uint64() >> random.IntN(65)
			builder.AddWord(firstIndex, members)
			for bit := range uint32(64) {
				if members>>bit&1 == 1 {
					expected.Add(firstIndex + bit)
				}
			}
			firstIndex += 64 * (1 + random.Uint32N(maxGap))
		}
		if actual := builder.BuildSet(); !bytes.Equal(actual.Encode(), patient.EncodeSet(expected)) {
			t.Fatalf("the set is %v, expected %v", actual.Unpack(), expected)
		}
	}
}
