package fleet

import (
	"strings"
	"testing"
	"time"
)

func TestLateGeneratorsStopTheRun(t *testing.T) {
	const runDuration, startDelay = 100 * time.Second, 10 * time.Second
	if err := checkConnectDelays([]time.Duration{0, 0, 0, 19 * time.Second}, runDuration, startDelay); err != nil {
		t.Errorf("error for one late generator of four is %v, expected none", err)
	}
	err := checkConnectDelays([]time.Duration{0, 0, 2 * time.Second, 19 * time.Second}, runDuration, startDelay)
	if expected := "use --start-delay 37s"; err == nil || !strings.HasSuffix(err.Error(), expected) {
		t.Errorf("error is %v, expected the suffix %q", err, expected)
	}
}
