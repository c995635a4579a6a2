package agent

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"pgregory.net/rapid"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// selectStatisticsStudy makes the fixture announce a study that has a mean of the column x.
func (fixture *fixture) selectStatisticsStudy(where string) {
	fixture.spec = testutil.Must(studyspec.New(&pomonav1.StudySpec{
		Name: testStudyName, ClientCount: 4, NoiseMultiplier: 1, MaxCohortSize: 1000, Data: &pomonav1.DataSpec{Table: "visits", Where: where},
		JoinTimeout: durationpb.New(time.Second), UploadTimeout: durationpb.New(2 * time.Second),
		Statistics: []*pomonav1.Statistic{{
			Function: pomonav1.StatisticFunction_STATISTIC_FUNCTION_MEAN, Columns: []*pomonav1.StatisticColumn{{Expression: "x", Upper: 10}},
		}},
	}))
	fixture.weights = studyspec.GetPlaceholderModel().EncodeSafetensors()
	hash := sha256.Sum256(fixture.weights)
	fixture.announcement.Model.Sha256 = hash[:]
	fixture.setRecord(pomonav1.StudyState_STUDY_STATE_RUNNING, fixture.address)
}

// contributeRows returns what the aggregator receives.
func (fixture *fixture) contributeRows(agent *Agent, values []float64, patientOfRow []patient.Index) (*pomonav1.JoinRequest, receivedUpload) {
	study := testutil.Must(agent.OpenStudy(fixture.t.Context(), testStudyName, fixture.spec.Hash))
	defer study.Close()
	frame := &dataframe.Frame{RowCount: len(values), Columns: map[string]*dataframe.Column{"x": {Type: dataframe.Number, Values: values}}}
	cohort := testutil.Must(study.NewCohort(frame, patientOfRow))
	mustSucceed(fixture.t, testutil.Must(study.AwaitAttempt(fixture.t.Context())).ContributeStatistics(fixture.t.Context(), cohort))
	return fixture.lastJoin.Load(), <-fixture.uploads
}

func TestWhereAndValuesChangeNoCohortOrMessageSize(t *testing.T) {
	fixture := newFixture(t, 1)
	agent := fixture.newAgent("statistics")
	rapid.Check(t, func(t *rapid.T) {
		patientOfRow := rapid.SliceOfN(rapid.Map(rapid.Uint32Max(20), func(slot uint32) patient.Index { return patient.MakeIndex(0, slot) }), 1, 30).Draw(t, "patients")
		fixture.selectStatisticsStudy("")
		expectedJoin, expectedUpload := fixture.contributeRows(agent, make([]float64, len(patientOfRow)), patientOfRow)

		valueGenerator := rapid.OneOf(rapid.Float64(), rapid.SampledFrom([]float64{math.NaN(), math.Inf(1), 5}))
		values := rapid.SliceOfN(valueGenerator, len(patientOfRow), len(patientOfRow)).Draw(t, "values")
		if rapid.Bool().Draw(t, "has a large patient") {
			values, patientOfRow = append(values, slices.Repeat(values[:1], 10_000)...), append(patientOfRow, slices.Repeat(patientOfRow[:1], 10_000)...)
		}
		fixture.selectStatisticsStudy(rapid.SampledFrom([]string{"false", "x == nil", "x == 5", fmt.Sprintf("x > %v", rapid.Float64().Draw(t, "limit"))}).Draw(t, "where"))
		join, upload := fixture.contributeRows(agent, values, patientOfRow)
		if named := testutil.Must(patient.DecodeList(nil, join.PatientList)); !slices.Equal(named, sortPatients(patientOfRow)) {
			t.Fatalf("the join names %v, expected all of %v", named, sortPatients(patientOfRow))
		}
		if proto.Size(join) != proto.Size(expectedJoin) || len(upload.body) != len(expectedUpload.body) {
			t.Fatalf("the join has %d bytes and the upload %d, expected %d and %d",
				proto.Size(join), len(upload.body), proto.Size(expectedJoin), len(expectedUpload.body))
		}
	})
}

func TestStatisticsAreUploadedAtTheFixedSendTime(t *testing.T) {
	const trainingTime = 500 * time.Millisecond
	fixture := newFixture(t, 1)
	fixture.timing = Timing{TrainingTime: trainingTime}
	fixture.selectStatisticsStudy("x > 1")
	startTime := time.Now()
	if _, upload := fixture.contributeRows(fixture.newAgent("statistics"), []float64{1}, []patient.Index{2}); upload.arrivalTime.Sub(startTime) < trainingTime {
		t.Errorf("the upload arrives after %v, expected at least %v", upload.arrivalTime.Sub(startTime), trainingTime)
	}
}

func TestTrainerCannotJoinAStatisticsStudy(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.selectStatisticsStudy("")
	agent := fixture.newAgent("trainer")
	attempt := testutil.Must(fixture.waitForAttempt(agent))
	_, joinErr := attempt.Join(t.Context(), []patient.Index{2})
	for _, err := range []error{
		joinErr, attempt.ContributeUpdate(t.Context(), nil, nil), attempt.ContributeEvaluation(t.Context(), nil, nil),
		agent.Run(t.Context(), testStudyName, fixture.spec.Hash, nil, nil, RunOptions{}),
	} {
		if !errors.Is(err, ErrStatisticsStudy) || fixture.lastJoin.Load() != nil {
			t.Errorf("error is %v, expected ErrStatisticsStudy and no join", err)
		}
	}
}
