package dashboard

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestStalledStudyShowsItsCause(t *testing.T) {
	t.Parallel()
	// The study's last model is from time 0, and the next is overdue after 30 s + 2 × 18 s + stallMargin.
	const timeout = 81 * time.Second
	now := time.Unix(0, 0).Add(timeout + time.Second)
	addFailure := func(history *history, openTime time.Time) {
		history.study.LatestAttempt = 1
		history.outcomes = append(history.outcomes, &pomonav1.Outcome{
			State: pomonav1.OutcomeState_OUTCOME_STATE_ABORTED, Reason: "too few joined", OpenTimeUnixMs: openTime.UnixMilli(),
		})
	}
	for _, testCase := range []struct {
		name            string
		change          func(*history)
		expectedStalled bool
		expectedReason  string
	}{
		{"no attempt", func(*history) {}, true, causeUnknown},
		{"at the timeout", func(history *history) { history.latestRelease.OpenTimeUnixMs = 1000 }, false, ""},
		{"recent failure", func(history *history) { addFailure(history, now) }, true, "too few joined"},
		{"no attempt since a failure", func(history *history) { addFailure(history, time.Unix(0, 0)) }, true, "too few joined" + noRetrySuffix},
		{"failure before the timeout", func(history *history) {
			history.latestRelease.OpenTimeUnixMs = 1000
			addFailure(history, now)
		}, false, "too few joined"},
		{"no aggregator", func(history *history) { history.study.AggregatorName = "" }, true, causeUnassigned},
		{"not unmasked", func(history *history) { history.study.ReleasePending = true }, true, causeUnreleased},
		{"paused", func(history *history) { history.study.State = pomonav1.StudyState_STUDY_STATE_PAUSED }, false, ""},
		{"just resumed", func(history *history) {
			history.progress.recordChanges(&pomonav1.Study{CurrentRound: 2, State: pomonav1.StudyState_STUDY_STATE_PAUSED}, history.study, now)
		}, false, ""},
		{"before start_time", func(history *history) { history.spec.StartTime = timestamppb.New(time.Unix(3600, 0)) },
			false, "its start_time is 1970-01-01T01:00:00Z"},
		{"new study", func(history *history) {
			history.study.CurrentRound, history.latestRelease = 1, nil
			history.progress.recordChanges(nil, history.study, now)
		}, false, causeFirstAttempt},
		{"hidden attempts that fail", func(history *history) {
			history.study.LatestAttempt, history.study.FailureReason, history.latestRelease = 3, "too few joined", nil
			history.progress = progress{roundTime: time.Unix(0, 0), attemptTime: now}
		}, true, "too few joined"},
	} {
		history := newHistory(nil)
		history.study = &pomonav1.Study{State: pomonav1.StudyState_STUDY_STATE_RUNNING, CurrentRound: 2, AggregatorName: "first"}
		history.spec.Period, history.spec.UploadTimeout = durationpb.New(30*time.Second), durationpb.New(18*time.Second)
		history.latestRelease = &pomonav1.Outcome{Subject: &pomonav1.Outcome_Attempt{Attempt: &pomonav1.AttemptID{Round: 1}}}
		testCase.change(history)
		row := history.buildRow()
		history.explainDelay(&row, now)
		checkEqual(t, testCase.name, []any{row.IsStalled, row.Reason}, []any{testCase.expectedStalled, testCase.expectedReason})
	}
}
