package health

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestSkippedRoundIsNotCountedAsCharged(t *testing.T) {
	if count := CountChargedRounds(&pomonav1.Study{LatestVersion: 1, CurrentRound: 3, SkippedEvaluationCount: 1}); count != 1 {
		t.Errorf("count is %d after one charged and one skipped round, expected 1", count)
	}
}
