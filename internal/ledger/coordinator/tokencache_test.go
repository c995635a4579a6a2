package coordinator

import (
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/patient"
)

func TestTokenCacheAnswersOnlyTheSameHospital(t *testing.T) {
	var cache tokenCache
	protocol := NewProtocol(nil, sharding.Layout{ShardCount: 1, DecisionGroupCount: 1})
	cache.addIndexes("north", protocol.splitTokens([]patient.Token{{1}, {2}})[0], []patient.Index{10, 20})
	for _, testCase := range []struct {
		hospital string
		tokens   []patient.Token
		expected Resolution
	}{
		{"north", []patient.Token{{2}, {1}}, Resolution{Indexes: []patient.Index{20, 10}, IsResolved: []bool{true, true}}},
		{"north", []patient.Token{{1}, {3}}, Resolution{Indexes: []patient.Index{10, 0}, IsResolved: []bool{true, false}}},
		{"south", []patient.Token{{1}, {2}}, Resolution{Indexes: []patient.Index{0, 0}, IsResolved: []bool{false, false}}},
	} {
		actual := Resolution{Indexes: make([]patient.Index, 2), IsResolved: make([]bool, 2)}
		cache.findIndexes(testCase.hospital, testCase.tokens, &actual)
		if !slices.Equal(actual.Indexes, testCase.expected.Indexes) || !slices.Equal(actual.IsResolved, testCase.expected.IsResolved) {
			t.Errorf("hospital %q resolves %v, expected %v", testCase.hospital, actual, testCase.expected)
		}
	}
}
