package frozen

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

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

func TestGapDurationBoundsSkippedEvaluations(t *testing.T) {
	spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{
		RoundCount: 10_000, Period: durationpb.New(time.Second), Evaluation: &pomonav1.EvaluationSpec{Interval: 2},
	}}
	recordedTime := time.Unix(0, 0)
	worstCase := WorstCase{LossTime: recordedTime.Add(10*evaluation.MinSkipDuration - clockMargin)}
	if count := worstCase.boundPassedRoundCount(spec, 1, 1000, recordedTime); count != 1011 {
		t.Errorf("count is %d, expected 1000 charged and 11 skipped rounds", count)
	}
}
