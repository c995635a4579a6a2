package disaster

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// maxHoldDuration is the promised lifetime of a hold.
const maxHoldDuration = time.Minute

// summary has the counts and the times of one scenario. It is safe for concurrent use.
type summary struct {
	mutex  sync.Mutex
	counts map[string]int
	// tailDuration is the age of the oldest acknowledged end that a restore lacked.
	tailDuration time.Duration
	// holdDuration is the longest time from the start of an outage of every location until no hold was left.
	holdDuration time.Duration
	// These have the time from the start of each slot of a periodic study until its model was computed: for the slots in
	// an outage of one location, and for the others.
	degradedDurations, normalDurations []time.Duration
}

func (summary *summary) update(change func()) {
	summary.mutex.Lock()
	defer summary.mutex.Unlock()
	change()
}

func (summary *summary) addTail(duration time.Duration) {
	summary.update(func() { summary.tailDuration = max(summary.tailDuration, duration) })
}

// interval is a part of a moment.
type interval struct{ startTime, endTime time.Time }

// listSlotDurations returns one duration for each slot in measured. That of a slot without a model exceeds the period.
func listSlotDurations(attempts []*pomonav1.Outcome, measured interval) (durations []time.Duration) {
	firstTime := measured.startTime.Truncate(roundPeriod).Add(roundPeriod)
	for slotTime := firstTime; slotTime.Add(roundPeriod).Before(measured.endTime); slotTime = slotTime.Add(roundPeriod) {
		duration := 2 * roundPeriod
		for _, attempt := range attempts {
			if delay, stages := time.UnixMilli(attempt.OpenTimeUnixMs).Sub(slotTime), attempt.Timings; delay >= 0 && stages != nil {
				stagesMs := stages.OpenMs + stages.JoinMs + stages.ReserveMs + stages.UploadMs + stages.PrepareMs + stages.CommitMs + stages.UnmaskMs
				duration = min(duration, delay+time.Duration(stagesMs)*time.Millisecond)
			}
		}
		durations = append(durations, duration)
	}
	return durations
}

// logDurations returns how many of durations exceed the period.
func logDurations(t *testing.T, name string, durations []time.Duration) (lateCount int) {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	onTimeCount, _ := slices.BinarySearch(durations, roundPeriod)
	t.Logf("rounds %s: %d of %d on time; median %v, longest %v", name, onTimeCount, len(durations), durations[len(durations)/2], slices.Max(durations))
	return len(durations) - onTimeCount
}

// report logs the summary. A busy machine can miss a time, so those fail only with -check-times.
func (summary *summary) report(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(summary.counts)) {
		t.Logf("%7d %s", summary.counts[name], name)
	}
	t.Logf("the oldest end that a restore lacked was acknowledged %v before the archive was cut off", summary.tailDuration)
	if summary.holdDuration > 0 {
		t.Logf("without a location, the last hold ended after %v", summary.holdDuration)
	}
	logDurations(t, "with every location", summary.normalDurations)
	lateCount := logDurations(t, "with one location down", summary.degradedDurations)
	if *checksTimes && (lateCount > 0 || summary.tailDuration > maxTailDuration || summary.holdDuration > maxHoldDuration) {
		t.Errorf("timing: %d late rounds, a tail of %v and a hold of %v, expected none, at most %v and at most %v",
			lateCount, summary.tailDuration, summary.holdDuration, maxTailDuration, maxHoldDuration)
	}
}
