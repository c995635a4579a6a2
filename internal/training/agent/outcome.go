package agent

import (
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

// outcome is what became of one patient in one update. It alone decides the patient's effect, in training and in evaluation, and
// no combination of outcomes but outcomeUnfinished changes whether the client uploads. A rule that read the other patients'
// outcomes would let one patient move a count by the size of the cohort. docs/privacy-officer/privacy.md has the argument.
type outcome int

const (
	// outcomeResult is a finite vector. In training, no other outcome adds to the sum or to its count coordinate.
	outcomeResult outcome = iota
	// outcomeSkipped is of a patient whom the trainer leaves out on purpose, or who has no evaluated row.
	outcomeSkipped
	// In evaluation, outcomeNonFinite and outcomeFailed add the vector of evaluation.NewFailedPatient.
	outcomeNonFinite
	outcomeFailed
	outcomeUnfinished
	outcomeCount
)

// failureWeights has twice what a sampled patient adds to the count of failures. A bundle trains on a secret part of the admitted
// patients. With its weights, the count exceeds half of the sample exactly if most of the patients of that part fail.
var failureWeights = [outcomeCount]struct{ program, bundle int }{
	outcomeResult:     {0, 0},
	outcomeSkipped:    {0, 1},
	outcomeNonFinite:  {2, 2},
	outcomeFailed:     {2, 2},
	outcomeUnfinished: {2, 2},
}

// outcomeCounts has the number of patients with each outcome. It must not leave the hospital without noise.
type outcomeCounts [outcomeCount]int

// changeOutcome moves patientCount patients from one outcome to another.
func (counts *outcomeCounts) changeOutcome(from, to outcome, patientCount int) {
	counts[from] -= patientCount
	counts[to] += patientCount
}

// sumFailureWeights returns twice the count of failures. One patient moves it by at most 2.
func (counts *outcomeCounts) sumFailureWeights(hasBundle bool) (sum int) {
	for outcome, weights := range failureWeights {
		if hasBundle {
			sum += counts[outcome] * weights.bundle
		} else {
			sum += counts[outcome] * weights.program
		}
	}
	return sum
}

// OmitPatients takes some of GetPatients out of the trainer's work. They stay admitted and charged, and add nothing, so the
// service cannot tell them from the others. The rules for lateness and failure then apply to the remaining patients.
func (update *Update) OmitPatients(patients []patient.Index) error {
	return update.finishPatients(patients, len(patients), func() (outcome, error) { return outcomeSkipped, nil })
}

// AddFailures reports patients who have no result.
func (update *Update) AddFailures(patients []patient.Index) error {
	return update.reportFailures(patients, outcomeFailed, nil)
}

// AddNonFiniteResults reports patients whose result has a NaN or an infinity.
func (update *Update) AddNonFiniteResults(patients []patient.Index) error {
	return update.reportFailures(patients, outcomeNonFinite, nil)
}

// reportFailures finishes patients who have no finite result. groups, which may be nil, is as in evaluation.Patient.
func (update *Update) reportFailures(patients []patient.Index, reported outcome, groups map[string]string) error {
	return update.finishPatients(patients, len(patients), func() (outcome, error) {
		if !update.attempt.IsEvaluation() {
			return reported, nil
		}
		segments := update.attempt.feed.encoder.EncodePatient(evaluation.NewFailedPatient(groups))
		for _, index := range patients {
			if err := update.selectSum(index).AddSegments(segments); err != nil {
				return reported, err
			}
		}
		return reported, nil
	})
}
