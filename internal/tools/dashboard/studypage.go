package dashboard

import (
	"context"
	"math"
	"slices"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

const (
	// maxTimelineCount bounds the studies whose pages are cached.
	maxTimelineCount = 32
	// One request reads at most maxPageCount pages of attemptPageLength attempts, and the next request continues.
	attemptPageLength = 1000
	maxPageCount      = 5
	// maxSeriesPointCount bounds the points of one chart.
	maxSeriesPointCount = 500
	listedAttemptCount  = 30
)

// studyPage is what a study's page shows beyond its studyRow.
type studyPage struct {
	studyRow
	MaxDeniedPercent        uint32 `json:"max_denied_percent,omitempty"`
	IsDeniedPercentComplete bool   `json:"is_denied_percent_complete,omitempty"`
	EvaluationInterval      uint64 `json:"evaluation_interval,omitempty"`
	// IsHidden is true if the viewer may not read the study's attempts, from which the fields below come.
	IsHidden bool `json:"is_hidden"`
	// UnreadRound is the first round whose attempts are not read yet, or 0 if all are.
	UnreadRound uint64       `json:"unread_round,omitempty"`
	Series      []seriesView `json:"series"`
	// Attempts are the latest ones, the newest first.
	Attempts []attemptRow `json:"attempts"`
}

type attemptRow struct {
	Round      uint64 `json:"round"`
	Attempt    uint32 `json:"attempt"`
	TimeUnixMs int64  `json:"time_unix_ms"`
	State      string `json:"state"`
	Reason     string `json:"reason,omitempty"`
	Detail     string `json:"detail,omitempty"`
}

// point is a metric's value in one round. The bounds of its 95% interval are nil if it has none.
type point struct {
	Round uint64 `json:"round"`
	// Value is nil if it is only noise.
	Value *float64 `json:"value,omitempty"`
	Lower *float64 `json:"lower,omitempty"`
	Upper *float64 `json:"upper,omitempty"`
}

// seriesView has every Stride-th value of a metric, and its latest one.
type seriesView struct {
	Name   string  `json:"name"`
	Stride int     `json:"stride"`
	Points []point `json:"points"`
}

// series doubles its stride whenever it exceeds maxSeriesPointCount, so its size does not depend on the study's length.
type series struct {
	seriesView
	valueCount int
	latest     point
}

func (series *series) addPoint(added point) {
	if series.valueCount%series.Stride == 0 {
		series.Points = append(series.Points, added)
	}
	series.valueCount, series.latest = series.valueCount+1, added
	if len(series.Points) > maxSeriesPointCount {
		keptCount := (len(series.Points) + 1) / 2
		for index := range keptCount {
			series.Points[index] = series.Points[2*index]
		}
		series.Points, series.Stride = series.Points[:keptCount], 2*series.Stride
	}
}

func (series *series) buildView() seriesView {
	view := seriesView{series.Name, series.Stride, slices.Clone(series.Points)}
	if view.Points[len(view.Points)-1].Round != series.latest.Round {
		view.Points = append(view.Points, series.latest)
	}
	return view
}

// timeline summarizes all attempts of one study before next. It reads each of them once.
type timeline struct {
	// history is replaced when a restore loses rounds, which invalidates the timeline.
	history  *history
	next     attemptID
	isHidden bool
	series   []*series
	// attempts are oldest first.
	attempts []attemptRow
}

// getFinite returns nil for the values that JSON lacks.
func getFinite(value float64) *float64 {
	if math.IsInf(value, 0) || math.IsNaN(value) {
		return nil
	}
	return &value
}

func (timeline *timeline) addPoint(name string, added point) {
	index := slices.IndexFunc(timeline.series, func(series *series) bool { return series.Name == name })
	if index < 0 {
		index, timeline.series = len(timeline.series), append(timeline.series, &series{seriesView: seriesView{Name: name, Stride: 1}})
	}
	timeline.series[index].addPoint(added)
}

func (timeline *timeline) addOutcome(outcome *pomonav1.Outcome) {
	round, attempt := outcome.GetAttempt().GetRound(), outcome.GetAttempt().GetAttempt()
	timeline.next = attemptID{round, attempt + 1}
	timeline.attempts = append(timeline.attempts[max(0, len(timeline.attempts)+1-listedAttemptCount):], attemptRow{
		round, attempt, outcome.GetOpenTimeUnixMs(),
		health.FormatEnum(outcome.GetState(), "OUTCOME_STATE_"), outcome.GetReason(), outcome.GetDetail(),
	})
	if outcome.GetState() != stateReleased {
		return
	}
	if metrics := outcome.GetEvaluation(); metrics.GetFigures() != nil {
		for _, figure := range evaluation.ListFigures(metrics.GetFigures()) {
			added := point{Round: round}
			if !figure.IsUnknown() {
				added = point{round, getFinite(figure.GetValue()), getFinite(figure.GetLower()), getFinite(figure.GetUpper())}
			}
			timeline.addPoint(figure.Name, added)
		}
	} else if metrics != nil {
		// A study of format_version 1 has no intervals.
		for name, value := range map[string]*float64{"loss": &metrics.Loss, "accuracy": metrics.Accuracy, "auroc": metrics.Auroc} {
			if value != nil {
				timeline.addPoint(name, point{Round: round, Value: getFinite(*value)})
			}
		}
	}
	// The ledger hides the values below from researchers.
	if outcome.GetChargedCount() > 0 {
		timeline.addPoint("charged_count", point{Round: round, Value: new(float64(outcome.GetChargedCount()))})
	}
	if outcome.GetTimings() != nil {
		timeline.addPoint("duration_ms", point{Round: round, Value: new(float64(sumDurationMs(outcome.GetTimings())))})
		timeline.addPoint("overhead_ms", point{Round: round, Value: new(float64(sumOverheadMs(outcome.GetTimings())))})
	}
}

func (timeline *timeline) hasUnreadAttempts() bool {
	return !timeline.isHidden && timeline.next.isBefore(findFirstUnendedAttempt(timeline.history.study))
}

// fetchAttempts calls the ledger only if hasUnreadAttempts.
func (timeline *timeline) fetchAttempts(ctx context.Context, ledger pomonav1connect.LedgerServiceClient) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for pageCount := 0; pageCount < maxPageCount && timeline.hasUnreadAttempts(); pageCount++ {
		response, err := ledger.ListAttempts(ctx, &pomonav1.ListAttemptsRequest{
			Study: timeline.history.study.GetName(), FirstRound: timeline.next.round, FirstAttempt: timeline.next.attempt, Limit: attemptPageLength,
		})
		if timeline.isHidden = connect.CodeOf(err) == connect.CodePermissionDenied; timeline.isHidden {
			return nil
		} else if err != nil {
			return err
		}
		isLastPage := len(response.GetAttempts()) < attemptPageLength
		for _, outcome := range response.GetAttempts() {
			if !isAttemptEnded(outcome) {
				isLastPage = true
				break
			}
			timeline.addOutcome(outcome)
		}
		if isLastPage && timeline.hasUnreadAttempts() {
			timeline.next = findFirstUnendedAttempt(timeline.history.study)
		}
	}
	return nil
}

// getTimeline returns the cached timeline of history, or a new one that replaces the least recently requested.
func (collector *collector) getTimeline(history *history) *timeline {
	found := &timeline{history: history, next: attemptID{1, 1}}
	collector.timelines = slices.DeleteFunc(collector.timelines, func(cached *timeline) bool {
		if cached.history == history {
			found = cached
		}
		return cached == found
	})
	collector.timelines = append(collector.timelines[max(0, len(collector.timelines)+1-maxTimelineCount):], found)
	return found
}

// collectStudySnapshot returns the parts of overview that a study's page shows, with that page. It does not modify overview.
func (collector *collector) collectStudySnapshot(ctx context.Context, overview *snapshot, name string) *snapshot {
	result := &snapshot{
		Viewer: overview.Viewer, TimeUnixMs: overview.TimeUnixMs, Problems: overview.Problems, Warnings: slices.Clone(overview.Warnings),
		Policies: overview.Policies, IsSpendBound: overview.IsSpendBound,
	}
	index := slices.IndexFunc(overview.Studies, func(row studyRow) bool { return row.Name == name })
	if index < 0 {
		if overview.HasAllStudies {
			result.addWarning("Study %.200q does not exist.", name)
		}
		return result
	}
	if index := slices.IndexFunc(overview.Queue, func(row queueRow) bool { return row.Study == name }); index >= 0 {
		result.Queue = overview.Queue[index : index+1]
	}
	history := collector.historiesByStudy[name]
	timeline := collector.getTimeline(history)
	if err := timeline.fetchAttempts(ctx, collector.ledger); err != nil {
		result.addWarning("The study's attempts from round %d on are unavailable: %v", timeline.next.round, err)
	}
	page := &studyPage{
		studyRow: overview.Studies[index], MaxDeniedPercent: history.study.GetMaxDeniedPercent(),
		IsDeniedPercentComplete: history.study.GetIsDeniedPercentComplete(),
		EvaluationInterval:      history.spec.GetEvaluation().GetInterval(), IsHidden: timeline.isHidden,
		Series: []seriesView{}, Attempts: append([]attemptRow{}, timeline.attempts...),
	}
	slices.Reverse(page.Attempts)
	if timeline.hasUnreadAttempts() {
		page.UnreadRound = timeline.next.round
	}
	for _, series := range timeline.series {
		page.Series = append(page.Series, series.buildView())
	}
	result.Study = page
	return result
}
