package agent

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

type recordKind int

const (
	recordValid recordKind = iota
	recordSkipped
	recordFailing
	recordNaN
	recordUnlabeled
	recordKindCount
)

// testRecord is the data of the patient whose index is twice its position.
type testRecord struct {
	kind  recordKind
	value float32
}

var errTestRecord = errors.New("the record is invalid")

func (record testRecord) getValue() float32 {
	switch record.kind {
	case recordNaN:
		return float32(math.NaN())
	case recordUnlabeled:
		return 0
	}
	return record.value
}

func (record testRecord) evaluatePatient() evaluation.Patient {
	evaluated := evaluation.Patient{GradientNorm: new(float64(record.getValue()))}
	if record.kind != recordUnlabeled {
		evaluated.Rows = []evaluation.Row{{Loss: record.getValue(), Label: 1, Prediction: record.getValue()}}
	}
	return evaluated
}

// addConcurrently reports the skipped patients, and gives the others to AddGradients or AddEvaluatedPatients.
func addConcurrently(ctx context.Context, update *Update, records []testRecord) error {
	getError := func(index patient.Index) error {
		if records[index/2].kind == recordFailing {
			return errTestRecord
		}
		return nil
	}
	for _, index := range update.GetPatients() {
		if records[index/2].kind == recordSkipped {
			if err := update.OmitPatients([]patient.Index{index}); err != nil {
				return err
			}
		}
	}
	if update.attempt.IsEvaluation() {
		return update.AddEvaluatedPatients(ctx, func(_ context.Context, index patient.Index) (evaluation.Patient, error) {
			return records[index/2].evaluatePatient(), getError(index)
		})
	}
	return update.AddGradients(ctx, func(_ context.Context, index patient.Index) ([]float32, error) {
		return makeGradient(records[index/2].getValue()), getError(index)
	})
}

// addInLoop reports nothing for a skipped patient.
func addInLoop(_ context.Context, update *Update, records []testRecord) (err error) {
	for _, index := range update.GetPatients() {
		switch record := records[index/2]; {
		case record.kind == recordSkipped:
		case record.kind == recordFailing:
			err = errors.Join(err, update.AddFailures([]patient.Index{index}))
		case update.attempt.IsEvaluation():
			err = errors.Join(err, update.AddEvaluatedPatient(index, record.evaluatePatient()))
		default:
			err = errors.Join(err, update.AddGradient(index, makeGradient(record.getValue())))
		}
	}
	return err
}

// addClippedRecords clips the gradients itself, and gives their sum to addSum.
func addClippedRecords(update *Update, records []testRecord, addSum func([]patient.Index, []float64) error) error {
	var patients [recordKindCount][]patient.Index
	sum := make([]float64, testParameterCount)
	for _, index := range update.GetPatients() {
		record := records[index/2]
		if patients[record.kind] = append(patients[record.kind], index); record.kind == recordValid {
			sum[0] += min(float64(record.value), 1)
		}
	}
	return errors.Join(update.AddFailures(patients[recordFailing]), update.AddNonFiniteResults(patients[recordNaN]),
		addSum(slices.Concat(patients[recordValid], patients[recordUnlabeled]), sum))
}

// Each hospital is compared with one in which a single patient is skipped, and so contributes zero. That patient's effect must be
// within the charge, and the same in every hospital and for every way to report it.
func TestPatientsEffectDependsOnlyOnTheirOwnOutcome(t *testing.T) {
	type addFunction = func(context.Context, *Update, []testRecord) error
	methods := map[bool]map[string]addFunction{
		true: {"AddEvaluatedPatients": addConcurrently, "AddEvaluatedPatient": addInLoop},
		false: {
			"AddGradients": addConcurrently, "AddGradient": addInLoop,
			"AddClippedBatch": func(_ context.Context, update *Update, records []testRecord) error {
				return addClippedRecords(update, records, update.AddClippedBatch)
			},
			"AddClippedSum": func(_ context.Context, update *Update, records []testRecord) error {
				return addClippedRecords(update, records, func(patients []patient.Index, sum []float64) error {
					return update.AddClippedSum(sum, len(patients))
				})
			},
		},
	}
	// By is_evaluation, what a patient adds to the count of patients and to that of failures.
	expectedCounts := map[bool][recordKindCount][2]float64{
		false: {recordValid: {1, 0}, recordFailing: {0, 1}, recordNaN: {0, 1}, recordUnlabeled: {1, 0}},
		true:  {recordValid: {1, 0}, recordFailing: {1, 1}, recordNaN: {1, 0}},
	}
	for isEvaluation, functions := range methods {
		for name, addRecords := range functions {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				fixture, random := newFixture(t, 1), rand.New(rand.NewPCG(1, 2))
				fixture.editSpec(func(spec *pomonav1.StudySpec) {
					if isEvaluation {
						spec.FormatVersion = evaluation.FormatVersion
						spec.Evaluation = &pomonav1.EvaluationSpec{Interval: 1, ScoreBinCount: 4, NoiseMultiplier: 1}
					}
				})
				fixture.editRound = func(context *secagg.Context, _ *secagg.RosterEntry) {
					context.Study = secagg.NewStudy(fixture.spec, 1)
				}
				agent := fixture.newAgent("a")
				// sealRecords returns the sum in clip norms, followed by the count of patients and that of failures.
				sealRecords := func(records []testRecord) []float64 {
					// Each update is the first of its Study.
					update := testutil.Must(fixture.joinAttempt(agent, listEvenPatients(len(records))...))
					trainer := func(ctx context.Context, _ *model.Model, update *Update) error {
						return addRecords(ctx, update, records)
					}
					if err := update.runTrainer(t.Context(), nil, trainer); err != nil {
						t.Fatalf("records %v: the client drops out: %v", records, err)
					}
					var trace Trace
					testutil.Must(update.Seal(t.Context(), &trace))
					sum, failures := decodeTrace(t, update, &trace), update.attempt.trainer.failures.pending
					return append(sum.Gradient, sum.NoisedCount, float64(failures.outcomes.sumFailureWeights(false))/2)
				}

				var firstEffects [recordKindCount][]float64
				// The other patients all have one kind, and in the last hospitals random ones.
				for hospital := range recordKindCount + 2 {
					records := make([]testRecord, 2+random.IntN(30))
					for position := range records {
						if records[position] = (testRecord{hospital, 3 * random.Float32()}); hospital >= recordKindCount {
							records[position].kind = recordKind(random.IntN(int(recordKindCount)))
						}
					}
					changed := &records[random.IntN(len(records))]
					changed.kind = recordSkipped
					baseline := sealRecords(records)
					for kind := range recordKindCount {
						*changed = testRecord{kind, 5}
						effect := sealRecords(records)
						for coordinate := range effect {
							effect[coordinate] -= baseline[coordinate]
						}
						if hospital == 0 {
							firstEffects[kind] = effect
						}
						if err := checkEffect(effect, firstEffects[kind], expectedCounts[isEvaluation][kind]); err != nil {
							t.Errorf("a patient of kind %d among %v: %v", kind, records, err)
						}
					}
				}
			})
		}
	}
}

// A failed patient of an evaluation shifts both the sum and the count of failures, which one charge must cover.
func TestFailedEvaluationIsWithinTheCharge(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t, 1)
	fixture.editSpec(func(spec *pomonav1.StudySpec) {
		spec.FormatVersion = evaluation.FormatVersion
		spec.Evaluation = &pomonav1.EvaluationSpec{Interval: 1, ScoreBinCount: 4, NoiseMultiplier: 1}
	})
	fixture.editRound = func(context *secagg.Context, _ *secagg.RosterEntry) {
		context.Study = secagg.NewStudy(fixture.spec, 1)
	}
	update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), listEvenPatients(2)...))
	mustSucceed(t, update.Evaluate(t.Context(), nil, func(_ context.Context, _ *model.Model, update *Update) error {
		return errors.Join(update.AddEvaluatedPatient(0, evaluation.NewFailedPatient(nil)), update.AddFailures([]patient.Index{2}))
	}))
	testutil.Must(update.Seal(t.Context(), &Trace{}))
	count := update.attempt.trainer.failures.pending
	if failedCount := count.outcomes[outcomeFailed]; failedCount != 2 {
		t.Errorf("%d patients have failed, expected 2", failedCount)
	}
	// Both shifts are in units of the charged one. The count coordinate is 1/8, and rounding adds up to a tenth of the scale.
	sumShift := (math.Sqrt((evaluation.MaxFailedSquaredNorm+1.0/64)/(1+1.0/64)) + 0.1) / 1.1
	countShift := testutil.Must(computeMaxNoiseMultiplier(update.assignment)) / (countNoiseMargin * count.maxNoiseMultiplier)
	if shift := math.Hypot(sumShift, countShift); !(shift <= 1) {
		t.Errorf("a failure shifts the mechanism by %v times the charge's shift, expected at most 1", shift)
	}
}

func checkEffect(effect, expectedEffect []float64, expectedCounts [2]float64) error {
	// This covers the rounding of the encoding.
	const tolerance = 0.01
	isClose := func(left, right float64) bool { return math.Abs(left-right) <= tolerance }
	sum, counts := effect[:len(effect)-2], effect[len(effect)-2:]
	var norm float64
	for _, value := range sum {
		norm = math.Hypot(norm, value)
	}
	switch {
	case !slices.EqualFunc(counts, expectedCounts[:], isClose):
		return fmt.Errorf("the counts of patients and failures move by %v, expected %v", counts, expectedCounts)
	case !(norm <= expectedCounts[0]+tolerance):
		return fmt.Errorf("the sum moves by %v clip norms, expected at most %v", norm, expectedCounts[0])
	case expectedCounts[1] > 0 && !(norm*norm <= evaluation.MaxFailedSquaredNorm+tolerance):
		return fmt.Errorf("a failure moves the sum by %v clip norms, expected a square of at most %v", norm, evaluation.MaxFailedSquaredNorm)
	case !slices.EqualFunc(effect, expectedEffect, isClose):
		return fmt.Errorf("the effect is %v, expected %v as in the first hospital", effect, expectedEffect)
	}
	return nil
}
