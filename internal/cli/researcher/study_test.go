package researcher

import (
	"encoding/json"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func newStatisticsStudy(state pomonav1.StudyState) *pomonav1.Study {
	message := &pomonav1.StudySpec{
		Name: "baseline", ClientCount: 4, MaxCohortSize: 100, NoiseMultiplier: 10, Data: &pomonav1.DataSpec{Table: "visits"},
		Statistics: []*pomonav1.Statistic{{Function: pomonav1.StatisticFunction_STATISTIC_FUNCTION_COUNT}},
	}
	return &pomonav1.Study{Name: message.Name, Spec: testutil.Must(studyspec.New(message)).Encoded, State: state, CurrentRound: 1}
}

func TestAttemptWithoutAnOpenTimeHasNoDate(t *testing.T) {
	event := newAttemptEvent(&pomonav1.Outcome{})
	if line, encoded := event.formatLine(3), testutil.Must(json.Marshal(event)); !strings.HasPrefix(line, "(time unknown) ") || strings.Contains(string(encoded), "open_time") {
		t.Errorf("the line is %q and the JSON %s, expected no time", line, encoded)
	}
}

func TestStudyWithoutAnAggregatorDoesNotWaitForHospitals(t *testing.T) {
	for aggregatorName, expected := range map[string]string{"": "the operator to start or upgrade an aggregator", "first": "hospitals to approve it"} {
		study := newStatisticsStudy(pomonav1.StudyState_STUDY_STATE_RUNNING)
		study.AggregatorName = aggregatorName
		var text strings.Builder
		testutil.Must(newStudyResult(study)).printText(&text)
		if !strings.Contains(text.String(), "Waits for:\t"+expected) {
			t.Errorf("AggregatorName is %q and the output is %q, expected a wait for %q", aggregatorName, text.String(), expected)
		}
	}
}

func TestEndedStudyAnnouncesNoFutureResults(t *testing.T) {
	for state, expected := range map[pomonav1.StudyState]string{
		pomonav1.StudyState_STUDY_STATE_RUNNING:  "has no results yet",
		pomonav1.StudyState_STUDY_STATE_STOPPED:  "has ended without results, and is stopped",
		pomonav1.StudyState_STUDY_STATE_COMPLETE: "has ended without results, and is complete",
	} {
		_, err := fetchStatisticsResult(t.Context(), nil, newStatisticsStudy(state), 0)
		testutil.RequireErrorText(t, err, expected)
	}
}
