package daemon

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/study/bundle"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const testLoadTime = 4 * time.Second

var discardLogger = slog.New(slog.DiscardHandler)

// measureEndTimes returns the end time of each of workTimes, with one draw of the schedule. It requires a synctest bubble.
func measureEndTimes(t *testing.T, workTimes ...time.Duration) (endTimes []time.Duration) {
	var drawn loadSchedule
	drawn.start(testLoadTime)
	for _, workTime := range workTimes {
		var schedule loadSchedule
		schedule.start(testLoadTime)
		schedule.firstStep = drawn.firstStep
		time.Sleep(workTime)
		testutil.RequireNoError(t, schedule.waitForEnd(t.Context(), discardLogger))
		endTimes = append(endTimes, time.Since(schedule.startTime))
	}
	return endTimes
}

func TestLoadsWithinTheDeclaredTimeEndTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 1000 {
			endTimes := measureEndTimes(t, 0, 999*time.Millisecond, 1001*time.Millisecond, testLoadTime)
			if endTime := endTimes[0]; len(slices.Compact(endTimes)) != 1 || endTime < testLoadTime || endTime > testLoadTime*5/4 {
				t.Fatalf("the end times are %v, expected one from %v to %v", endTimes, testLoadTime, testLoadTime*5/4)
			}
		}
	})
}

func TestLateLoadHasNoFixedStep(t *testing.T) {
	const drawCount = 4000
	synctest.Test(t, func(t *testing.T) {
		for _, workTime := range []time.Duration{testLoadTime * 199 / 200, testLoadTime * 5 / 4, time.Minute} {
			differentCount := 0.0
			for range drawCount {
				endTimes := measureEndTimes(t, workTime, workTime*101/100)
				if endTimes[0] < workTime || endTimes[0] > max(workTime, testLoadTime)*5/4 {
					t.Fatalf("a load of %v ends after %v", workTime, endTimes[0])
				}
				if endTimes[0] != endTimes[1] {
					differentCount++
				}
			}
			// The bound is 7 standard deviations above the largest mean.
			if mean := drawCount * math.Log(1.01) / math.Log(loadStepRatio); differentCount > mean+7*math.Sqrt(mean) {
				t.Errorf("1%% more work than %v changes %v of %d end times, expected at most about %.0f", workTime, differentCount, drawCount, mean)
			}
		}
	})
}

func TestProgramCausesNoLookupBeforeItsLoadTimeEnds(t *testing.T) {
	for _, workTime := range []time.Duration{time.Millisecond, testLoadTime} {
		synctest.Test(t, func(t *testing.T) {
			var key bundle.Digest
			program := &program{load: &loadSchedule{}, cohort: &programCohort{[]client.Token{{1}, {2}}, map[bundle.Digest]int{key: 1}}}
			program.load.start(testLoadTime)
			// The session has no daemon, so any call to the ledger panics.
			session := &session{program: program, placeholders: newPlaceholderTable()}
			reply := testutil.Must(session.resolveKeys(&request{payload: []byte(strings.Repeat("0", 64))}))
			started := &participant{program: program, placeholders: session.placeholders, logger: discardLogger, requests: make(chan struct{})}
			time.AfterFunc(workTime, func() { started.requests <- struct{}{} })

			var lookupTimes []time.Duration
			testutil.RequireNoError(t, started.finishLoading(t.Context(), func(context.Context, []client.Token) (map[client.Token]client.PatientIndex, error) {
				if lookupTimes = append(lookupTimes, time.Since(program.load.startTime)); len(lookupTimes) == 1 {
					return nil, account.ErrLocked
				}
				return map[client.Token]client.PatientIndex{{1}: 10, {2}: 20}, nil
			}))
			if expected := []time.Duration{program.load.firstStep, program.load.firstStep + resolveRetryDelay}; !slices.Equal(lookupTimes, expected) {
				t.Errorf("the lookups after %v of work are at %v, expected %v", workTime, lookupTimes, expected)
			}
			values := testutil.Must(decodeValues[client.PatientIndex](reply.payload))
			if indexes := session.convertToIndexes(values); !slices.Equal(indexes, []client.PatientIndex{20}) {
				t.Errorf("the key has the indexes %v, expected 20", indexes)
			}
		})
	}
}

func TestRestartHidesWhenALoadFailed(t *testing.T) {
	for cause, retryDelay := range map[error]time.Duration{errors.New("line 7"): blockedRetryDelay, &programFailure{cause: errSessionClosed}: firstRestartDelay} {
		for _, workTime := range []time.Duration{0, testLoadTime} {
			synctest.Test(t, func(t *testing.T) {
				daemon, load := &daemon{board: statusBoard{statusesByStudy: map[string]StudyStatus{}}}, &loadSchedule{}
				load.start(testLoadTime)
				time.Sleep(workTime)
				if restartTime := workTime + daemon.recordEnd("heart", cause, load.computeRemainingTime()); restartTime != load.firstStep+retryDelay {
					t.Errorf("the restart after %v at %v is at %v, expected %v", cause, workTime, restartTime, load.firstStep+retryDelay)
				}
			})
		}
	}
}

func TestLoadTimeGrowsWithTheExpressions(t *testing.T) {
	// Each condition has 128 operators and operands.
	statistic := &pomonav1.Statistic{Where: "not (x" + strings.Repeat(" + x", 62) + " > 0)"}
	for statisticCount, expected := range map[int]time.Duration{1: testLoadTime, 2: testLoadTime, 20: 10 * testLoadTime} {
		spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{Statistics: slices.Repeat([]*pomonav1.Statistic{statistic}, statisticCount)}}
		if actual := scaleLoadTime(testLoadTime, spec); actual != expected {
			t.Errorf("the load time of %d statistics is %v, expected %v", statisticCount, actual, expected)
		}
	}
}

func TestLoadTimeGrowsWithSlowOperators(t *testing.T) {
	// No condition has more than 256 operators and operands. The slow ones take 14 s or more for a million rows.
	for where, minFactor := range map[string]time.Duration{
		strings.Repeat("(", 120) + "x" + strings.Repeat(" ** 0.99)", 120) + " > 0":                          10,
		strings.Repeat("lower(", 240) + "x" + strings.Repeat(")", 240) + " == 'a'":                          50,
		strings.Repeat("lower(", 10) + strings.Repeat("x ?? ", 19) + "x" + strings.Repeat(")", 10) + " > y": 50,
	} {
		spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{Data: &pomonav1.DataSpec{Where: where}}}
		if actual := scaleLoadTime(testLoadTime, spec); actual < minFactor*testLoadTime {
			t.Errorf("the load time of %.40q is %v, expected at least %v", where, actual, minFactor*testLoadTime)
		}
	}
	where := "lower(code) startsWith 'e11' and (smoker ?? false) and weight / height ** 2 > 30 and ward in [1, 2]"
	spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{Data: &pomonav1.DataSpec{Where: where}}}
	if actual := scaleLoadTime(testLoadTime, spec); actual != testLoadTime {
		t.Errorf("the load time of %q is %v, expected %v", where, actual, testLoadTime)
	}
}
