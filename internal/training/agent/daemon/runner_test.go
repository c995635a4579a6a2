package daemon

import (
	"bytes"
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// python/tests/test_runner.py tests the runner as a whole.

func TestCoresGoToTheEarliestDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startTime := &coreQueue{freeCount: 1}, time.Now()
		// This program never finishes, and so yields after a quarter of its time.
		releaseSlow := testutil.Must(queue.acquireTurn(t.Context(), startTime.Add(8*time.Second)))
		var order []time.Duration
		var programs sync.WaitGroup
		for _, window := range []time.Duration{30 * time.Second, time.Second, 10 * time.Second, 20 * time.Second} {
			programs.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), window)
				defer cancel()
				release, err := queue.acquireTurn(ctx, startTime.Add(window))
				defer release()
				if err == nil {
					order = append(order, window)
					time.Sleep(time.Second)
				}
			})
		}
		programs.Wait()
		releaseSlow()
		releaseSlow()
		if expected := []time.Duration{10 * time.Second, 20 * time.Second, 30 * time.Second}; !slices.Equal(order, expected) ||
			time.Since(startTime) != 5*time.Second || queue.freeCount != 1 {
			t.Errorf("the order is %v after %v with %d free, expected %v after 5s with 1", order, time.Since(startTime), queue.freeCount, expected)
		}
	})
}

func TestRestartDelayDoublesUntilAnUpload(t *testing.T) {
	daemon := &daemon{board: statusBoard{statusesByStudy: map[string]StudyStatus{}}}
	failure := &programFailure{errors.New("the program exited with code 1"), "a record"}
	for count := range 70 {
		if delay, expected := daemon.recordEnd("heart", failure, 0), min(time.Second<<min(count, 10), maxRestartDelay); delay != expected {
			t.Fatalf("the delay after %d failures is %v, expected %v", count+1, delay, expected)
		}
	}
	status := mergeStatuses([]approval.Record{{Study: "heart"}}, daemon.board.copyStatuses())[0]
	if status.State != StateFailing || !strings.HasSuffix(status.Cause, "a record") || strings.Contains(failure.Error(), "a record") {
		t.Errorf("the status is %+v and the logged error %q, expected the program's output in only the first", status, failure)
	}
	daemon.board.recordAttempt("heart", nil)
	if delay := daemon.recordEnd("heart", failure, 0); delay != firstRestartDelay {
		t.Errorf("the delay after an upload is %v, expected %v", delay, firstRestartDelay)
	}
}

func TestStatusNamesAnUploadWithoutResults(t *testing.T) {
	for zeroedCount, expectsCause := range map[int]bool{0: false, 5: false, 6: true} {
		board := statusBoard{statusesByStudy: map[string]StudyStatus{"heart": {PatientCount: 10, ZeroedCount: zeroedCount}}}
		board.recordAttempt("heart", nil)
		if cause := board.copyStatuses()["heart"].Cause; strings.Contains(cause, "of 10 patients had no finite result") != expectsCause {
			t.Errorf("the cause with ZeroedCount %d is %q", zeroedCount, cause)
		}
	}
}

func TestProgramLogIsBounded(t *testing.T) {
	path, line := filepath.Join(t.TempDir(), "logs", "heart.log"), bytes.Repeat([]byte("x"), maxLogBytes/4)
	// Each start of a program has a new programLog.
	for range 5 {
		log := &programLog{path: path}
		testutil.Must(log.Write(line))
		testutil.Must(log.Write(line))
		log.close()
	}
	if size, earlierSize := len(testutil.Must(os.ReadFile(path))), len(testutil.Must(os.ReadFile(path+".1"))); size != maxLogBytes/2 || earlierSize != maxLogBytes {
		t.Errorf("the logs have %d and %d bytes, expected %d and %d", size, earlierSize, maxLogBytes/2, maxLogBytes)
	}
}

func TestProgramGetsNoTextOfAnExcludedRow(t *testing.T) {
	values, texts := compactTexts(&dataframe.Column{Values: []float64{2, dataframe.Missing, 1, 3}, Texts: []string{"excluded", "a", "b", "b"}})
	if !slices.Equal(texts, []string{"b", "a"}) || values[0] != 0 || !math.IsNaN(values[1]) || values[2] != 1 || values[3] != 0 {
		t.Errorf("the column has the values %v of %q, expected 0, NaN, 1 and 0 of b and a", values, texts)
	}
}
