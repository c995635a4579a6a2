package noisecheck

import (
	"math/rand/v2"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

// simulatedStudy draws the noised counts of a study whose coordinates have the given deviation.
type simulatedStudy struct {
	gradient    []float64
	deviation   float64
	random      *rand.Rand
	check       *pomonav1.NoiseCheck
	version     uint64
	hasSubgroup bool
}

func newSimulatedStudy(parameterCount int, deviation float64) *simulatedStudy {
	random := rand.New(rand.NewPCG(1, 2))
	return &simulatedStudy{gradient: make([]float64, parameterCount), deviation: deviation, random: random}
}

func (study *simulatedStudy) runRound(expectedCount, actualCount float64) (rejection *Rejection) {
	sum := quantization.Sum{Gradient: study.gradient, CountStandardDeviation: 8 * study.deviation}
	sum.NoisedCount = actualCount + sum.CountStandardDeviation*study.random.NormFloat64()
	study.check, rejection = CheckRound(study.check, Round{sum, expectedCount, study.version, study.hasSubgroup})
	study.version++
	return rejection
}

var learningStudies = []struct {
	name                    string
	parameterCount          int
	deviation, patientCount float64
	// maxMeanDelay bounds the mean number of empty rounds up to and including the rejected one.
	maxMeanDelay float64
}{
	{"demo", 100_000, 5, 3000, 1.01},
	{"heart, 5 rounds", 14, 9.1, 486, 1.1},
	{"heart, 20 rounds", 14, 18.3, 486, 3},
	{"heart, 100 rounds", 14, 41, 486, 10},
	{"sample of 32", 26_000, 1.6, 32, 4},
}

func TestLearningStudiesAreRarelyRejected(t *testing.T) {
	const roundCount = 1_000_000
	for _, testCase := range learningStudies {
		study, rejectionCount := newSimulatedStudy(testCase.parameterCount, testCase.deviation), 0
		for range roundCount {
			if study.runRound(testCase.patientCount, testCase.patientCount) != nil {
				rejectionCount++
			}
		}
		t.Logf("%s: %d rejections in %d rounds", testCase.name, rejectionCount, roundCount)
		if rejectionCount > roundCount/10_000 {
			t.Errorf("%s: %d rejections, expected at most %d", testCase.name, rejectionCount, roundCount/10_000)
		}
	}
}

func TestEmptySumsReturnToLastGoodVersion(t *testing.T) {
	const trialCount = 1000
	for _, testCase := range learningStudies {
		study := newSimulatedStudy(testCase.parameterCount, testCase.deviation)
		var meanDelay, meanVersionError float64
		for range trialCount {
			for range 20 {
				study.runRound(testCase.patientCount, testCase.patientCount)
			}
			expectedVersion := study.version
			var rejection *Rejection
			for rejection == nil && study.version < expectedVersion+100 {
				rejection = study.runRound(testCase.patientCount, 0)
			}
			if rejection == nil {
				t.Fatalf("%s: 100 empty sums were applied", testCase.name)
			}
			version := rejection.LastGoodVersion
			meanDelay += float64(study.version-expectedVersion) / trialCount
			meanVersionError += float64(max(version, expectedVersion)-min(version, expectedVersion)) / trialCount
		}
		t.Logf("%s: mean delay %.2f, mean error of LastGoodVersion %.2f", testCase.name, meanDelay, meanVersionError)
		if meanDelay > testCase.maxMeanDelay || meanVersionError > 1.5 {
			t.Errorf("%s: expected at most %v and 1.5", testCase.name, testCase.maxMeanDelay)
		}
	}
}

// The count's deviation is 168, and 6,000 patients are charged.
func TestSubgroupIsRejectedOnlyIfItIsEmpty(t *testing.T) {
	const roundCount = 100_000
	for subgroupCount, expected := range map[float64][2]int{600: {0, roundCount / 10_000}, 340: {0, roundCount / 10_000}, 0: {roundCount / 7, roundCount}} {
		study, rejectionCount := newSimulatedStudy(14, 21), 0
		study.hasSubgroup = true
		for range roundCount {
			if study.runRound(6000, subgroupCount) != nil {
				rejectionCount++
			}
		}
		if rejectionCount < expected[0] || rejectionCount > expected[1] {
			t.Errorf("a subgroup of %v has %d rejections, expected %d to %d", subgroupCount, rejectionCount, expected[0], expected[1])
		}
	}
}

func TestPatientCountLimits(t *testing.T) {
	for _, testCase := range []struct {
		parameterCount                        int
		peakCount, expectedCount, actualCount float64
		expectedReason                        string
	}{
		{14, 0, 9, 9, ReasonTooFewPatients},
		{14, 0, 10, 10, ""},
		{90_000, 0, 99, 99, ReasonTooFewPatients},
		{90_000, 0, 100, 100, ""},
		{90_000, 80_000, 2999, 2999, ReasonCohortShrank},
		{90_000, 80_000, 3000, 3000, ""},
		{90_000, 5000, 999, 999, ReasonCohortShrank},
		{90_000, 5000, 1000, 1000, ""},
		{14, 80_000, 159, 159, ReasonCohortShrank},
		{14, 80_000, 160, 160, ""},
		// Some trainers are late.
		{90_000, 80_000, 80_000, 10_000, ""},
		{90_000, 80_000, 80_000, 1500, ReasonCohortShrank},
		{90_000, 80_000, 80_000, 5, ReasonEmptySum},
	} {
		study := newSimulatedStudy(testCase.parameterCount, 10)
		study.check = &pomonav1.NoiseCheck{PeakPatientCount: testCase.peakCount}
		// A rejection keeps the peak, so the same round has the same result after a resumption.
		for range 2 {
			reason := ""
			if rejection := study.runRound(testCase.expectedCount, testCase.actualCount); rejection != nil {
				reason = rejection.Reason
			}
			if reason != testCase.expectedReason {
				t.Errorf("%+v: reason is %q", testCase, reason)
			}
		}
	}
}
