package patient_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/patient"
)

func TestAppendMissingMatchesContainsForEveryKindOfContainer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 400 {
		indexCount := patient.Index(1) << (10 + random.IntN(12))
		firstIndex := []patient.Index{0, 7 << 24, math.MaxUint32 - indexCount + 1}[random.IntN(3)]
		set, maxRunLength := patient.NewSet(), []uint64{1, 1, 4, 300}[random.IntN(4)]
		for range random.IntN(1 << random.IntN(15)) {
			first := uint64(firstIndex + random.Uint32N(indexCount))
			set.AddRange(first, min(first+1+random.Uint64N(maxRunLength), 1<<32))
		}
		set = patient.NewSet(set.ToArray()...)
		if random.IntN(2) == 0 {
			set.RunOptimize()
		}
		sought := patient.NewSet(0, math.MaxUint32)
		for range min(set.GetCardinality(), 1<<random.IntN(10)) {
			member, _ := set.Select(random.Uint32N(uint32(set.GetCardinality())))
			sought.AddMany([]patient.Index{member, member - 1, member + 1, member ^ 1<<random.IntN(24)})
		}
		if members := set.ToArray(); len(patient.PackSet(set).AppendMissing(nil, members)) > 0 {
			t.Fatalf("AppendMissing for set %v returned some of its members", set)
		}
		expected := slices.DeleteFunc(sought.ToArray(), set.Contains)
		if actual := patient.PackSet(set).AppendMissing(nil, sought.ToArray()); !slices.Equal(actual, expected) {
			t.Fatalf("AppendMissing for set %v returned %v, expected %v", set, actual, expected)
		}
	}
}
