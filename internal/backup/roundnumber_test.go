package backup

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

func TestRoundNumberBoundCoversSkippedEvaluations(t *testing.T) {
	const roundCount = 12
	for interval := range uint64(roundCount + 1) {
		spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{RoundCount: roundCount, Evaluation: &pomonav1.EvaluationSpec{Interval: interval}}}
		for currentRound := uint64(1); currentRound <= roundCount; currentRound++ {
			for chargedCount := range roundCount + 2 - currentRound {
				round := currentRound
				for count := chargedCount; count > 0 && round <= roundCount; round++ {
					if !evaluation.IsSkippableRound(spec.StudySpec, round) {
						count--
					}
				}
				if actual := boundRoundNumberCount(spec, currentRound, chargedCount); actual != round-currentRound {
					t.Errorf("interval %d, round %d, %d charges: count is %d, expected %d", interval, currentRound, chargedCount, actual, round-currentRound)
				}
			}
		}
	}
}
