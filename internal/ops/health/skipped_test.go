package health

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// This test shows an open bug, and is expected to fail: a study does not record how many rounds it has skipped.
func TestSkippedRoundIsNotCountedAsCharged(t *testing.T) {
	if count := CountChargedRounds(&pomonav1.Study{LatestVersion: 1, CurrentRound: 3}); count != 2 {
		t.Fatalf("count is %d: if the bug is fixed, make this the expected result and delete the known issue", count)
	}
	t.Skip("expected failure: the count is 2 after one charged and one skipped round")
}
