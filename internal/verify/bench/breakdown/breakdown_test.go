package breakdown

import (
	"strings"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history/historytest"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func requireRows(t *testing.T, built *Breakdown, expectedRows ...string) {
	t.Helper()
	var text strings.Builder
	testutil.RequireNoError(t, built.WriteMarkdown(&text))
	for _, row := range expectedRows {
		if !strings.Contains(text.String(), row+"\n") {
			t.Errorf("the tables are\n%s\nexpected the row %s", &text, row)
		}
	}
}

func TestTimelineDividesTheRoundAmongSteps(t *testing.T) {
	const start, second = 100 * time.Second, time.Second
	// Client N trains for N seconds, and is at hospital N/5 of 0 to 2. Uploads close at 15 s, and the version is read at 20 s.
	var survivors []*history.Client
	for number := 1; number <= 10; number++ {
		dueTime := start + 2*second + time.Duration(number)*second
		survivors = append(survivors, &history.Client{
			Hospital: uint16(number / 5), JoinTime: start + second, AdmissionTime: start + 2*second, UploadDueTime: dueTime,
			BuildStartTime: dueTime, BuildEndTime: dueTime, UploadTime: dueTime + second, ConfirmationTime: dueTime + 2*second,
		})
	}
	attempt := &history.Attempt{StageDurations: []time.Duration{0, second, second, 13 * second, second, second, second}}
	definition := testutil.Must(workload.Parse([]byte(historytest.WorkloadJSON)))
	requireRows(t, Build(definition, &history.History{}, []Timeline{buildTimeline(attempt, survivors, start, start+20*second)}),
		"| The round | 20 | 20 |",
		"| Its longest training | 10 | 10 |",
		"| release, the reader's poll, and any earlier attempt | 2 | 2 |",
		"| Clients: uploaded | 8 | 12 | 13 | hospital 2 (100%) |",
		"| Hospitals or their relays: all delivered | 13 | 14 | 14 | hospital 2 (100%) |",
		"| Training (simulated) | 5 | 25 |",
		"| Waiting for uploads to close | 6 | 30 |",
		"| Waiting for the commit and the release | 5 | 25 |",
		"| An upload | 10 | 1000 | 1000 |",
	)
}

func TestMachineFiguresAreDifferencesOfTwoReadings(t *testing.T) {
	makeReading := func(scale float64, restartedPID int) history.Machine {
		return history.Machine{
			Name: "a", Time: time.Duration(10*scale) * time.Second, CPUCount: 2,
			Counters: history.Counters{counterUser: 8 * scale, counterKernel: 4 * scale, counterSteal: 2 * scale, counterIdle: 6 * scale},
			Processes: []history.Process{
				{Name: "ledger-1", PID: 1, Counters: history.Counters{counterUser: 5 * scale, counterKernel: 3 * scale}, Metrics: history.Counters{
					metricCalls + " Get count": 100 * scale, metricCalls + " Get sum": scale,
					metricCalls + " Get 0.005": 98 * scale, metricCalls + " Get 0.025": 100 * scale, metricCalls + " Get 0.1": 100 * scale,
					metricFanOut + " 50 shard_reserve sum": scale, metricFanOut + " 90 shard_reserve sum": 2 * scale,
					metricFanOut + " 100 shard_reserve sum": 4 * scale, metricFanOut + " 100 shard_reserve count": 4 * scale,
					metricFanOutLast + " 7 shard_reserve": 3 * scale, metricFanOutLast + " 2 shard_reserve": scale,
				}},
				{Name: "ledger-2", PID: restartedPID, Counters: history.Counters{counterUser: 1}},
			},
		}
	}
	record := &history.History{Usage: history.Usage{Machines: []history.Machine{subtractMachine(makeReading(2, 3), makeReading(1, 2))}}}
	requireRows(t, Build(&workload.Workload{}, record, nil),
		"| ledger | 1 | 2 | 30 | 15 | 15 | 10 | 30 | 0 | 0 | 0 | 0 |",
		"| The busiest: ledger-1 on a |  | 0.5 | 0.3 | 0 | 0 | 0 | 0 |",
		"| ledger Get | 10 | 10 | 25 |",
		"| shard_reserve | 0.25 | 0.5 | 1 | shard 7 (75%), shard 2 (25%) |",
	)
}
