package coordinator

import (
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/patient"
)

func TestTokenCacheAnswersOnlyTheSameHospitalAndWholeBatches(t *testing.T) {
	makeBatch := func(numbers ...byte) (batch shardTokens) {
		for position, number := range numbers {
			batch.positions, batch.digests = append(batch.positions, uint32(position)), append(
				batch.digests,
				slices.Repeat([]byte{number}, patient.DigestSize)...)
		}
		return batch
	}
	var cache tokenCache
	cache.addIndexes("north", makeBatch(1, 2), []patient.Index{10, 20})
	for _, testCase := range []struct {
		hospital string
		batch    shardTokens
		expected []patient.Index
	}{{"north", makeBatch(2, 1), []patient.Index{20, 10}}, {"north", makeBatch(1, 3), nil}, {"south", makeBatch(1), nil}} {
		if indexes := cache.findIndexes(testCase.hospital, testCase.batch); !slices.Equal(indexes, testCase.expected) {
			t.Errorf("hospital %q resolves %v, expected %v", testCase.hospital, indexes, testCase.expected)
		}
	}
}
