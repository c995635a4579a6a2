package dashboard

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-rod/rod"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

func TestSpendBoundOmitsSkippedRounds(t *testing.T) {
	policy, history := &pomonav1.Policy{Order: 2, CapacityUnits: math.MaxUint32 << 20}, newHistory(nil)
	history.spec.StudySpec = studyspec.ApplyDefaults(&pomonav1.StudySpec{
		RoundCount: 4, NoiseMultiplier: 100, MaxAllowanceShare: 1, Evaluation: &pomonav1.EvaluationSpec{Interval: 2},
	})
	history.study = &pomonav1.Study{CurrentRound: 2, LatestVersion: 1}
	expected := history.computeSpentUnits(policy)
	history.study.CurrentRound, history.study.SkippedEvaluationCount = 3, 1
	history.spendBound = spendBound{}
	if bound := history.computeSpentUnits(policy); bound != expected || bound == 0 {
		t.Errorf("the bound is %v after an uncharged round, expected the %v of the charged one", bound, expected)
	}
}

func TestStallBetweenRetriesKeepsItsCause(t *testing.T) {
	const cause = "the aggregator is overloaded"
	history := newHistory(nil)
	history.study = &pomonav1.Study{State: pomonav1.StudyState_STUDY_STATE_RUNNING, CurrentRound: 2, LatestAttempt: 1, AggregatorName: "first"}
	history.outcomes = []*pomonav1.Outcome{{State: pomonav1.OutcomeState_OUTCOME_STATE_ABORTED, Reason: cause}}
	row := history.buildRow()
	history.explainDelay(&row, time.Unix(0, 0).Add(2*stallMargin))
	if !strings.HasPrefix(row.Reason, cause) {
		t.Errorf("the reason is %q after an attempt that failed with %q", row.Reason, cause)
	}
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
	var complete, partial policyAllowance
	synctest.Test(t, func(t *testing.T) {
		ledger := &fakeLedger{text: "study", studyCount: 1200}
		complete = newCollector(ledger, operator).collectSnapshot(t.Context()).Allowance[0]
		partial = newCollector(partialLedger{ledger}, operator).collectSnapshot(t.Context()).Allowance[0]
	})
	if complete.LacksStudies || complete.Forecast[0].EarliestSeconds == nil {
		t.Fatal("the studies exhaust no patient, expected a forecast")
	}
	checkEqual(t, "unknown forecast", []any{partial.LacksStudies, len(partial.Forecast)}, []any{true, 0})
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
	checkEqual(t, "allowance", readTexts(page, "#allowance .content"), "Unknown while shards do not answer.")
	checkEqual(t, "tiles", readTexts(page, patientTiles), "unknown|unknown|unknown|unknown")
}

const patientTiles = "#summary .tile:nth-last-child(-n+4) strong"

// readTexts joins the texts of the selected elements.
func readTexts(page *rod.Page, selector string) string {
	return page.MustEval(`(selector) => [...document.querySelectorAll(selector)].map((element) => element.textContent).join("|")`, selector).String()
}

func TestPageWithoutADecisionGroupClaimsNoForecast(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	server, _ := startServer(t, partialLedger{&fakeLedger{text: "study", studyCount: 4}}, operator)
	page := browser.MustPage(server.GetURL())
	page.MustElement("#allowance rect")
	checkEqual(t, "notices", readTexts(page, "#allowance .empty"), "The forecast is unknown while studies are missing.")
	checkEqual(t, "tiles", readTexts(page, patientTiles), "14M|unknown|unknown|0")
}

// twoPolicyLedger has three patients of a second policy on each shard, and a different reason for each refusal.
type twoPolicyLedger struct{ *fakeLedger }

func (ledger twoPolicyLedger) ListPolicies(ctx context.Context, request *pomonav1.ListPoliciesRequest) (*pomonav1.ListPoliciesResponse, error) {
	response, err := ledger.fakeLedger.ListPolicies(ctx, request)
	response.Policies = append(response.Policies, &pomonav1.Policy{Id: 1, Name: "strict", Epsilon: 1, CapacityUnits: fakeCapacityUnits})
	return response, err
}

func (ledger twoPolicyLedger) GetAllowanceHistogram(
	ctx context.Context, request *pomonav1.GetAllowanceHistogramRequest,
) (*pomonav1.GetAllowanceHistogramResponse, error) {
	histogram := &pomonav1.AllowanceHistogram{PolicyId: 1, PatientCounts: []uint64{2}, WithdrawnCount: 1}
	if request.Study != "" {
		return &pomonav1.GetAllowanceHistogramResponse{}, nil
	}
	response, err := ledger.fakeLedger.GetAllowanceHistogram(ctx, request)
	response.Histograms = append(response.Histograms, histogram)
	return response, err
}

func (ledger twoPolicyLedger) ListAttempts(ctx context.Context, request *pomonav1.ListAttemptsRequest) (*pomonav1.ListAttemptsResponse, error) {
	response, err := ledger.fakeLedger.ListAttempts(ctx, request)
	for _, outcome := range response.Attempts {
		outcome.Reason = fmt.Sprint("reason of round ", outcome.GetAttempt().GetRound())
	}
	return response, err
}

func TestTilesFollowThePolicyAndARedrawKeepsTheFocus(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	server, _ := startServer(t, twoPolicyLedger{&fakeLedger{text: "study", studyCount: 1}}, operator)
	page := browser.MustPage(server.GetURL())
	page.MustElement("#allowance rect")
	checkEqual(t, "patients of the first policy", strings.Split(readTexts(page, patientTiles), "|")[0], "14M")
	page.MustElement("#policy").MustSelect("strict")
	checkEqual(t, "tiles of the second policy", readTexts(page, patientTiles), "6|0|4|2")

	// Each refusal's link has the same text. Another width makes every section redraw.
	page.MustEval(`() => (window.oldLink = document.querySelector("#refusals tr:nth-child(2) a")).focus()`)
	page.MustSetViewport(1100, 768, 1, false).MustWait(`() => !oldLink.isConnected`)
	checkEqual(t, "the second refusal has the focus",
		page.MustEval(`() => document.activeElement === document.querySelector("#refusals tr:nth-child(2) a")`).Bool(), true)
}
