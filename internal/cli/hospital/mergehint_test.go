package hospital

import (
	"strings"
	"testing"
)

func TestUnboundedOverlapHintCoversRoundsOfARestoresGap(t *testing.T) {
	var output strings.Builder
	(&mergeSummary{IsOverlapUnbounded: true}).printText(&output, "")
	if !strings.Contains(output.String(), "sampled round that a restore charged") {
		t.Errorf("output is %q, expected a condition on sampled rounds", output.String())
	}
}
