package aggregator

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
)

// The values of attemptCounter's label are these and those of resultsByReason.
const (
	resultReleased     = "released"
	resultUnmaskFailed = "unmask_failed"
	resultShed         = "shed"
	resultTooNoisy     = "too_noisy"
)

var resultsByReason = map[string]string{
	reasonSlotMissed:        "slot_missed",
	reasonRosterRefused:     "roster_refused",
	reasonAwaitingApprovals: "roster_refused",
	reasonDropoutTooHigh:    "roster_refused",
	reasonNoEncoding:        "roster_refused",
	reasonNoTrusteeQuorum:   "no_trustee_quorum",
	reasonNoAdmission:       "no_admission",
	reasonAllDenied:         "no_admission",
	reasonNoneNamed:         "no_admission",
	reasonTooFewHospitals:   "no_admission",
	reasonCohortTooLarge:    "cohort_too_large",
	reasonTooManyDropouts:   "too_many_dropouts",
	reasonCommitTooLarge:    "too_many_dropouts",
	reasonInterrupted:       "interrupted",
}

var (
	attemptCounter = prometheus.NewCounterVec(
		prometheus.CounterOpts{Name: "pomona_attempts_total", Help: "Attempts that ended at this aggregator."}, []string{"result"},
	)
	skippedSlotCounter = prometheus.NewCounter(
		prometheus.CounterOpts{Name: "pomona_skipped_slots_total", Help: "Slots that studies skipped because of overload."})
	stageHistogram = prometheus.NewHistogramVec(
		prometheus.HistogramOpts{
			Name:    "pomona_stage_duration_seconds",
			Help:    "The duration of each finished stage of an attempt.",
			Buckets: monitoring.DurationBuckets,
		},
		[]string{"stage"},
	)
)

func (aggregator *aggregator) registerMonitoring(ctx context.Context) {
	// A series must start at zero for a query to see its first increase.
	attemptCounter.WithLabelValues(resultReleased)
	attemptCounter.WithLabelValues(resultUnmaskFailed)
	attemptCounter.WithLabelValues(resultTooNoisy)
	attemptCounter.WithLabelValues(resultShed)
	for _, result := range resultsByReason {
		attemptCounter.WithLabelValues(result)
	}
	monitoring.Register(
		ctx,
		attemptCounter,
		skippedSlotCounter,
		stageHistogram,
		monitoring.NewGauge("pomona_leased_studies", "The studies that this aggregator runs.", func() (studyCount float64) {
			for range aggregator.runnersByStudy.Range {
				studyCount++
			}
			return studyCount
		}),
		monitoring.NewGauge("pomona_delayed_releases", "Charged rounds whose release this aggregator is retrying.", aggregator.countDelayedReleases),
	)
	monitoring.Register(ctx, &aggregator.refusals)
	monitoring.MarkReady(ctx)
}

func (aggregator *aggregator) countDelayedReleases() (roundCount float64) {
	for _, runner := range aggregator.runnersByStudy.Range {
		if runner.(*studyRunner).isReleaseDelayed.Load() {
			roundCount++
		}
	}
	return roundCount
}

// stageLog logs and measures the stages of one attempt, each with the time since the previous one.
// Only the study's goroutine may call its methods.
type stageLog struct {
	id               *pomonav1.AttemptID
	logger           *slog.Logger
	stageStart       time.Time
	durationsByStage map[string]time.Duration
}

func newStageLog(studyLogger *slog.Logger, id *pomonav1.AttemptID, stageStart time.Time) *stageLog {
	return &stageLog{id, studyLogger.With("round", id.GetRound(), "attempt", id.GetAttempt()), stageStart, map[string]time.Duration{}}
}

func (log *stageLog) logStage(stage string, attributes ...any) {
	now := time.Now()
	duration := now.Sub(log.stageStart)
	log.logger.Info("stage finished", append([]any{"stage", stage, "duration", duration}, attributes...)...)
	stageHistogram.WithLabelValues(stage).Observe(duration.Seconds())
	log.durationsByStage[stage] += duration
	log.stageStart = now
}

// buildTimings returns the timings of a round that is ready for release, or nil if the log began
// after the commit.
func (log *stageLog) buildTimings() *pomonav1.StageTimings {
	if _, found := log.durationsByStage["commit"]; !found {
		return nil
	}
	getMs := func(stage string) uint32 { return uint32(log.durationsByStage[stage].Milliseconds()) }
	return &pomonav1.StageTimings{
		OpenMs:    getMs("open"),
		JoinMs:    getMs("join"),
		ReserveMs: getMs("reserve"),
		UploadMs:  getMs("upload"),
		PrepareMs: getMs("prepare"),
		CommitMs:  getMs("commit"),
		UnmaskMs:  getMs("unmask") + uint32(time.Since(log.stageStart).Milliseconds()),
	}
}
