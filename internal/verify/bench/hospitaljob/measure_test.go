package hospitaljob

import (
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestRoundIsOnTimeOnlyIfCompleteWithinItsPeriod(t *testing.T) {
	run := &job{Options: Options{PatientCount: 10, Period: 30 * time.Second}, startTime: time.UnixMicro(1_000_000_400)}
	for name, testCase := range map[string]struct {
		change   func(*pomonav1.Outcome)
		expected bool
	}{
		"complete":         {func(*pomonav1.Outcome) {}, true},
		"late retry":       {func(outcome *pomonav1.Outcome) { outcome.OpenTimeUnixMs += 15_000 }, false},
		"not released":     {func(outcome *pomonav1.Outcome) { outcome.ModelSha256 = nil }, false},
		"missing hospital": {func(outcome *pomonav1.Outcome) { outcome.SurvivorCount-- }, false},
		"missing patient":  {func(outcome *pomonav1.Outcome) { outcome.ChargedCount-- }, false},
	} {
		outcome := &pomonav1.Outcome{
			OpenTimeUnixMs: 1_060_000, ModelSha256: []byte{1}, SurvivorCount: hospitalCount, ChargedCount: 10 + 3*peerPatientCount,
			Timings: &pomonav1.StageTimings{UploadMs: 15_000},
		}
		if testCase.change(outcome); run.isOnTime(outcome) != testCase.expected {
			t.Errorf("%s: isOnTime is %t, expected %t", name, !testCase.expected, testCase.expected)
		}
	}
}

func TestEachCriterionFailsARun(t *testing.T) {
	for name, change := range map[string]func(*Report){
		"":              func(*Report) {},
		"late rounds":   func(report *Report) { report.OnTimeCount-- },
		"memory":        func(report *Report) { report.PeakMemory.TotalBytes++ },
		"no sample":     func(report *Report) { report.PeakMemory.TotalBytes = 0 },
		"missing study": func(report *Report) { report.RecoveredCount-- },
		"slow recovery": func(report *Report) { report.RecoverySeconds++ },
	} {
		report := &Report{
			Options: Options{StudyCount: 10, Period: 30 * time.Second}, ScheduledCount: 100, OnTimeCount: 99,
			PeakMemory: Memory{TotalBytes: maxMemoryBytes - 1}, RecoveredCount: 10, RecoverySeconds: 60,
		}
		change(report)
		if report.checkCriteria(); report.Passed != (name == "") {
			t.Errorf("with the change %q, Passed is %t", name, report.Passed)
		}
	}
}
