package dashboard

import (
	"context"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Each test in this file shows an open bug, and is expected to fail.

func TestSpendBoundOmitsSkippedRounds(t *testing.T) {
	policy, history := &pomonav1.Policy{Order: 2, CapacityUnits: math.MaxUint32 << 20}, newHistory(nil)
	history.spec.StudySpec = studyspec.ApplyDefaults(&pomonav1.StudySpec{
		RoundCount: 4, NoiseMultiplier: 100, MaxAllowanceShare: 1, Evaluation: &pomonav1.EvaluationSpec{Interval: 2},
	})
	history.study = &pomonav1.Study{CurrentRound: 2, LatestVersion: 1}
	expected := history.computeSpendBound(policy)
	history.study.CurrentRound, history.study.SkippedEvaluationCount = 3, 1
	bound := history.computeSpendBound(policy)
	testutil.ExpectFailure(t, bound > expected, "an uncharged round has raised the bound from %v to %v", expected, bound)
}

func TestStallBetweenRetriesKeepsItsCause(t *testing.T) {
	const cause = "the aggregator is overloaded"
	history := newHistory(nil)
	history.study = &pomonav1.Study{State: pomonav1.StudyState_STUDY_STATE_RUNNING, CurrentRound: 2, LatestAttempt: 1, AggregatorName: "first"}
	history.outcomes = []*pomonav1.Outcome{{State: pomonav1.OutcomeState_OUTCOME_STATE_ABORTED, Reason: cause}}
	row := history.buildRow()
	history.explainDelay(&row, time.Unix(0, 0).Add(2*stallMargin))
	testutil.ExpectFailure(t, !strings.Contains(row.Reason, cause), "the reason is %q after an attempt that failed with %q", row.Reason, cause)
}

// partialLedger lacks a decision group with three quarters of the studies.
type partialLedger struct{ *fakeLedger }

func (ledger partialLedger) ListStudies(ctx context.Context, request *pomonav1.ListStudiesRequest) (*pomonav1.ListStudiesResponse, error) {
	response, err := ledger.fakeLedger.ListStudies(ctx, request)
	response.Studies, response.UnavailableDecisionGroups = response.Studies[:ledger.studyCount/4], []uint32{1}
	return response, err
}

func TestForecastIsNotLateWithoutADecisionGroup(t *testing.T) {
	t.Parallel()
	var complete, forecast []forecastRow
	synctest.Test(t, func(t *testing.T) {
		ledger := &fakeLedger{text: "study", studyCount: 1200}
		complete = newCollector(ledger, operator).collectSnapshot(t.Context()).Allowance[0].Forecast
		forecast = newCollector(partialLedger{ledger}, operator).collectSnapshot(t.Context()).Allowance[0].Forecast
	})
	expected := complete[0].EarliestSeconds
	if expected == nil {
		t.Fatal("the studies exhaust no patient, expected a forecast")
	}
	isLate := len(forecast) > 0 && (forecast[0].EarliestSeconds == nil || *forecast[0].EarliestSeconds > *expected)
	testutil.ExpectFailure(t, isLate, "the forecast is later than the %v s of all studies", *expected)
}

// shardlessLedger has no shard that answers.
type shardlessLedger struct{ *fakeLedger }

func (shardlessLedger) GetAllowanceHistogram(
	context.Context, *pomonav1.GetAllowanceHistogramRequest,
) (*pomonav1.GetAllowanceHistogramResponse, error) {
	return nil, context.DeadlineExceeded
}

func TestPageWithoutShardsClaimsNoPatientCount(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	server, _ := startServer(t, shardlessLedger{&fakeLedger{text: "study", studyCount: 1}}, operator)
	page := browser.MustPage(server.GetURL())
	page.MustElementR("#warnings p", "2 of 2 shards")
	text := page.MustEval(`() => document.querySelector("#allowance").textContent`).String()
	testutil.ExpectFailure(t, strings.Contains(text, "No patient is enrolled"), "the page says %q", text)
}
