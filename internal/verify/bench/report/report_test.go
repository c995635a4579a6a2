package report_test

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history/historytest"
	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

func addFault(definition *workload.Workload, record *history.History, target workload.Target, onset, end time.Duration) {
	definition.Faults = append(definition.Faults, workload.Fault{Target: target})
	record.Faults = append(record.Faults, history.Fault{HasFired: true, Onset: onset, End: end})
}

// delayLastRound makes the round at 20 s readable 1 ms after its period.
func delayLastRound(record *history.History) {
	record.Models[0].Versions[2].Time = 30*time.Second + time.Millisecond
}

func TestReportFigures(t *testing.T) {
	trustee := workload.Target{Kind: workload.TargetTrustee}
	for _, testCase := range []struct {
		name   string
		modify func(*workload.Workload, *history.History)
		// expectedValues is by JSON key. For a list it is the first element, and NaN stands for null.
		expectedValues map[string]float64
		expectedUnmet  string
	}{
		{"correct run", func(*workload.Workload, *history.History) {}, map[string]float64{
			"on_time_fraction": 1, "admission_fraction": 1, "p50_overhead_s": 0.5, "p99_overhead_s": 0.5, "direct_p99_ms": 20,
			"released_round_count": 3, "required_round_count": 3, "service_cpu_s_per_round": 2, "fault_p99_overhead_s": math.NaN(),
			"join_p99_s": 0.1, "budget_read_p99_ms": 5, "max_release_gap_s": 10, "min_study_release_count": 3,
		}, ""},
		{"failed read", func(_ *workload.Workload, record *history.History) { record.FailedReadTimes = []time.Duration{1} },
			map[string]float64{"budget_read_p99_ms": 2000}, ""},
		{"transaction refused at once", func(_ *workload.Workload, record *history.History) {
			record.Transactions = append(record.Transactions,
				history.Transaction{ScheduledTime: 1, FinishTime: 2, DecisionTime: 3})
		}, map[string]float64{"direct_p99_ms": 10_000}, "direct_p99_ms"},
		{"late round", func(_ *workload.Workload, record *history.History) { delayLastRound(record) },
			map[string]float64{"on_time_fraction": 2.0 / 3, "p99_overhead_s": 4.201, "interrupted_round_count": 0}, "on_time_fraction"},
		{"late round in flight at an onset", func(definition *workload.Workload, record *history.History) {
			delayLastRound(record)
			addFault(definition, record, trustee, 25*time.Second, 26*time.Second)
		}, map[string]float64{"on_time_fraction": 1, "p99_overhead_s": 0.5, "interrupted_round_count": 1, "fault_on_time_fractions": math.NaN()}, ""},
		{"late round that starts in a window", func(definition *workload.Workload, record *history.History) {
			delayLastRound(record)
			addFault(definition, record, trustee, 9*time.Second, 11*time.Second)
		}, map[string]float64{"on_time_fraction": math.NaN(), "fault_on_time_fractions": 0.5, "fault_p99_overhead_s": 4.201}, "fault_on_time_fractions[0]"},
		{"gaps that outlast a window", func(definition *workload.Workload, record *history.History) {
			addFault(definition, record, trustee, time.Second, 2*time.Second)
			record.Transactions = append(record.Transactions, history.Transaction{ScheduledTime: 9 * time.Second, FinishTime: 10 * time.Second})
			record.Transactions[3].DecisionTime = 11 * time.Second
		}, map[string]float64{"fault_release_gaps_s": 10, "fault_transaction_gaps_s": 10}, ""},
		{"gaps until the end of the load", func(definition *workload.Workload, record *history.History) {
			addFault(definition, record, trustee, 29*time.Second, 30*time.Second)
		}, map[string]float64{"fault_release_gaps_s": 1, "fault_transaction_gaps_s": 1}, ""},
		{"late round without enough hospitals", func(definition *workload.Workload, record *history.History) {
			delayLastRound(record)
			for hospital := range 5 {
				addFault(definition, record, workload.Target{Kind: workload.TargetHospital, Index: hospital}, 19*time.Second, 21*time.Second)
			}
		}, map[string]float64{"required_round_count": 2}, ""},
		{"planned dropouts", func(definition *workload.Workload, _ *history.History) { definition.ClientDropoutRate = 1 },
			map[string]float64{"required_round_count": 0}, ""},
		{"client that never joined", func(definition *workload.Workload, record *history.History) {
			definition.ModelGroups[0].ClientCount++
			for index := range record.Models[0].Attempts {
				record.Models[0].Attempts[index].Clients[0].AdmissionTime += time.Second
			}
		}, map[string]float64{"p99_overhead_s": 0.5}, ""},
		{"denied eligible patients", func(_ *workload.Workload, record *history.History) {
			for index, round := range record.Models[0].Rounds {
				round.Denied.AddRange(0, 4000)
				round.Denied.AndNot(record.Models[0].Attempts[index].Contributed)
			}
		}, nil, "admission_fraction"},
		{"slow transaction", func(_ *workload.Workload, record *history.History) { record.Transactions[0].FinishTime += time.Second },
			map[string]float64{"direct_p99_ms": 1020}, "direct_p99_ms"},
		{"lagging generator", func(_ *workload.Workload, record *history.History) {
			record.SchedulingLag.AddSample(251 * time.Millisecond)
		},
			map[string]float64{"scheduling_lag_p99_ms": 251.25}, "invalid"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			definition, record := historytest.Build(t)
			testCase.modify(definition, record)
			result := report.Build(definition, record)
			unmet := strings.Join(result.UnmetCriteria, "; ")
			if result.Passed != (testCase.expectedUnmet == "") || !strings.Contains(unmet, testCase.expectedUnmet) {
				t.Errorf("passed %t, unmet criteria %q, violations %q; expected unmet %q",
					result.Passed, unmet, result.Violations, testCase.expectedUnmet)
			}
			values := convertToMap(t, result)
			for key, expected := range testCase.expectedValues {
				value, found := values[key]
				if list, isList := value.([]any); isList {
					value = list[0]
				}
				if number, isNumber := value.(float64); !found || isNumber == math.IsNaN(expected) || math.Abs(number-expected) > 1e-9 {
					t.Errorf("%s is %v, expected %v", key, value, expected)
				}
			}
		})
	}
}

func convertToMap(t *testing.T, result *report.Report) (values map[string]any) {
	text, err := json.Marshal(result)
	if err == nil {
		err = json.Unmarshal(text, &values)
	}
	if err != nil {
		t.Fatal(err)
	}
	return values
}

func TestViolationFailsRun(t *testing.T) {
	definition, record := historytest.Build(t)
	record.Reads[0].RemainingUnits++
	result := report.Build(definition, record)
	var summary strings.Builder
	if err := result.WriteSummary(&summary); err != nil {
		t.Fatal(err)
	}
	if result.Passed || !strings.Contains(summary.String(), "check 5: patient") ||
		!strings.HasSuffix(summary.String(), "FAILED: 1 violations, 0 unmet criteria\n") {
		t.Errorf("passed is %t with this summary, expected a failure of check 5:\n%s", result.Passed, &summary)
	}
}

func TestTimelineAssignsWorkToItsScheduledInterval(t *testing.T) {
	definition, record := historytest.Build(t)
	delayLastRound(record)
	record.FailedReadTimes = []time.Duration{time.Hour}
	var timeline strings.Builder
	if err := report.WriteTimeline(&timeline, definition, record, 20*time.Second); err != nil {
		t.Fatal(err)
	}
	const expectedRows = "0 0 of 2 0.50 0.50 20 20 0 5 5 0 20 1 of 1 4.20 4.20 20 20 0 5 5 1"
	if text := strings.Join(strings.Fields(timeline.String()), " "); !strings.HasSuffix(text, expectedRows) {
		t.Errorf("the timeline is %q, expected the rows %q", text, expectedRows)
	}
}
