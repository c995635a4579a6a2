package aggregator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

func TestShortPeriodDoesNotDisableTheBackoff(t *testing.T) {
	for period, expectedDelay := range map[time.Duration]time.Duration{
		time.Nanosecond: time.Second, 10 * time.Millisecond: time.Second, 4 * time.Second: 4 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			runner := newStudyRunner(nil, "sepsis", nil)
			runner.definition = &studyDefinition{schedule: schedule{period: period}}
			var delay time.Duration
			for range 10 {
				startTime := time.Now()
				if err := runner.waitBeforeRetry(t.Context(), plan{nextSlotStart: startTime.Add(period)}); err != nil {
					t.Fatal(err)
				}
				delay = time.Since(startTime)
			}
			if delay != expectedDelay {
				t.Errorf("period %s: the tenth delay is %s, expected %s", period, delay, expectedDelay)
			}
		})
	}
}

// singleModelLedger has one running study, at version 0.
type singleModelLedger struct {
	pomonav1connect.LedgerServiceClient
	weights   []byte
	readCount atomic.Int32
}

func (ledger *singleModelLedger) GetStudy(context.Context, *pomonav1.GetStudyRequest) (*pomonav1.GetStudyResponse, error) {
	return &pomonav1.GetStudyResponse{Study: &pomonav1.Study{State: pomonav1.StudyState_STUDY_STATE_RUNNING}}, nil
}

func (ledger *singleModelLedger) GetModel(context.Context, *pomonav1.GetModelRequest) (*pomonav1.GetModelResponse, error) {
	ledger.readCount.Add(1)
	return &pomonav1.GetModelResponse{Weights: ledger.weights}, nil
}

// startIdleStudy advances a study without clients until the test ends.
func startIdleStudy(t *testing.T, modelMemoryBytes int64) (*studyRunner, *singleModelLedger) {
	weights := requireValue(model.New([]model.Tensor{{Name: "weights", Shape: []int{4}}}))(t)
	ledger := &singleModelLedger{weights: weights.EncodeSafetensors()}
	runner := newStudyRunner(&aggregator{ledger: ledger, modelMemory: semaphore.NewWeighted(modelMemoryBytes)}, "sepsis", nil)
	runner.aggregator.runnersByStudy.Store(runner.name, runner)
	spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{Tensors: studyspec.ListTensors(weights)}, ParameterCount: 4}
	runner.definition = &studyDefinition{spec: spec}
	go func() {
		for ctx := t.Context(); ctx.Err() == nil; {
			if err := runner.advanceStudy(ctx, ctx); err != nil && ctx.Err() == nil {
				t.Error(err)
				return
			}
		}
	}()
	synctest.Wait()
	return runner, ledger
}

func (runner *studyRunner) requireModel(t *testing.T) {
	t.Helper()
	response := requireValue(runner.aggregator.AwaitModel(t.Context(), &pomonav1.AwaitModelRequest{Study: runner.name}))(t)
	if response.GetModel() == nil {
		t.Fatalf("AwaitModel returned %v, expected a model", response)
	}
}

func TestModelIsLoadedOnlyForAClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner, ledger := startIdleStudy(t, 16)
		if readCount := ledger.readCount.Load(); readCount != 0 {
			t.Errorf("GetModel was called %d times without a client, expected 0", readCount)
		}
		runner.requireModel(t)
	})
}

func TestModelIsEvictedAfterItsClientsLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner, _ := startIdleStudy(t, 16)
		runner.requireModel(t)
		time.Sleep(24 * time.Hour)
		if status, _ := runner.broadcaster.getStatus(); status.model != nil {
			t.Error("the model is in memory a day after the last client's request")
		}
		runner.requireModel(t)
	})
}

func TestModelBeyondTheMemoryLimitIsNotKeptBetweenAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner, ledger := startIdleStudy(t, 15)
		requireValue(runner.aggregator.AwaitModel(t.Context(), &pomonav1.AwaitModelRequest{Study: runner.name}))(t)
		if readCount := ledger.readCount.Load(); readCount != 0 {
			t.Errorf("GetModel was called %d times for a model of 16 bytes, expected 0", readCount)
		}
	})
}

func TestStudyTrainsWithoutMemoryForItsModel(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", func(started *aggregator) { started.modelMemory = semaphore.NewWeighted(0) })
	study := cluster.createStudy(t, "uncached", threeHospitals, 10_000, func(spec *pomonav1.StudySpec) { spec.RoundCount = 2 })
	first, firstSurvivors := study.runAttempt(nil)
	_, secondSurvivors := study.runAttempt(first.GetAttempt())
	study.waitForRelease(secondSurvivors)
	study.checkWeights(firstSurvivors, secondSurvivors)
}
