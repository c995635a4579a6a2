package aggregator

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

func TestPrefetchesAreSpreadOverTime(t *testing.T) {
	// The race detector can crash if several threads run expired timers of one bubble (compare go.dev/issue/78156).
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, testCase := range []struct{ period, expectedSpread time.Duration }{
		{30 * time.Second, 2 * time.Second}, {4 * time.Second, time.Second}, {0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			runner, startTime := newStudyRunner(nil, "sepsis", nil), time.Now()
			runner.definition = &studyDefinition{schedule: schedule{startTime: startTime, period: testCase.period}}
			runner.latestModel = newModelVersion(1, model.Version{File: make([]byte, 4_000_000)})
			var hospitals sync.WaitGroup
			delays := make([]time.Duration, 200)
			for index := range delays {
				hospitals.Go(func() {
					response, err := runner.waitForModel(t.Context(), &pomonav1.AwaitModelRequest{MinVersion: 1})
					if delays[index] = time.Since(startTime); response.GetModel().GetVersion() != 1 {
						t.Errorf("response is %v with error %v, expected version 1", response, err)
					}
				})
			}
			runner.publishModel(1)
			hospitals.Wait()
			first, last, spread := slices.Min(delays), slices.Max(delays), testCase.expectedSpread
			if last > spread || last-first < spread/2 {
				t.Errorf("period %s: delays are %s to %s, expected 0 to %s", testCase.period, first, last, spread)
			}
		})
	}
}
