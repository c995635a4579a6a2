package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// ErrStatisticsStudy refuses a trainer. The service cannot tell its masked vector from statistics, and would release the mixture.
var ErrStatisticsStudy = errors.New(
	"the study computes statistics, and takes no training program: 'pomona agent' computes them from a registered table")

// Cohort has a hospital's patients, and what each adds to the sum of one statistics study. It is safe for concurrent use.
type Cohort struct {
	specHash secagg.Hash
	// patients ascend, and do not depend on any where. numbers has the number in values of each.
	patients []patient.Index
	numbers  []int32
	values   *statistics.Cohort
}

// NewCohort returns the cohort in which number n of values is patientOfNumber[n]. It reads no record.
func NewCohort(specHash secagg.Hash, values *statistics.Cohort, patientOfNumber []patient.Index) (*Cohort, error) {
	pairs := make([]uint64, len(patientOfNumber))
	for number, index := range patientOfNumber {
		pairs[number] = uint64(index)<<32 | uint64(number)
	}
	slices.Sort(pairs)
	cohort := &Cohort{specHash, make([]patient.Index, len(pairs)), make([]int32, len(pairs)), values}
	for position, pair := range pairs {
		cohort.patients[position], cohort.numbers[position] = patient.Index(pair>>32), int32(pair)
		if position > 0 && cohort.patients[position] == cohort.patients[position-1] {
			return nil, errors.New("two tokens have one patient index, expected distinct indexes")
		}
	}
	return cohort, nil
}

// NewCohort evaluates the study's expressions over frame, and reduces each patient's rows. It retains neither argument.
func (study *Study) NewCohort(frame *dataframe.Frame, patientOfRow []patient.Index) (*Cohort, error) {
	spec := study.feed.spec
	if !spec.IsStatistics() {
		return nil, fmt.Errorf("study %q has no statistics", spec.GetName())
	}
	if len(patientOfRow) != frame.RowCount {
		return nil, fmt.Errorf("patientOfRow has %d elements, expected RowCount %d", len(patientOfRow), frame.RowCount)
	}
	if err := frame.Validate(); err != nil {
		return nil, err
	}
	patients, numberOfRow := sortPatients(patientOfRow), make([]int32, len(patientOfRow))
	for row, index := range patientOfRow {
		number, _ := slices.BinarySearch(patients, index)
		numberOfRow[row] = int32(number)
	}
	values, err := spec.StatisticsLayout.NewCohort(frame, numberOfRow, len(patients))
	if err != nil {
		return nil, err
	}
	return NewCohort(spec.Hash, values, patients)
}

// findNumbers requires that patients ascend, and that the cohort has each of them.
func (cohort *Cohort) findNumbers(patients []patient.Index) []int32 {
	numbers, cohortPosition := make([]int32, len(patients)), 0
	for position, index := range patients {
		for cohort.patients[cohortPosition] != index {
			cohortPosition++
		}
		numbers[position] = cohort.numbers[cohortPosition]
	}
	return numbers
}

// ContributeStatistics is ContributeUpdate for a statistics study. The sum follows the timing rule of any trainer: if it is late
// the client drops out, and otherwise it is uploaded at a time that was fixed before it started.
func (attempt *Attempt) ContributeStatistics(ctx context.Context, cohort *Cohort) error {
	if cohort.specHash != attempt.feed.spec.Hash {
		return attempt.wrapError("join", errors.New("the cohort is of another study"))
	}
	timed := *attempt
	timed.summationTime = attempt.feed.spec.StatisticsLayout.ComputeMaxSumTime(len(cohort.patients))
	return timed.runStages(ctx, cohort.patients, func(_ context.Context, _ *model.Model, update *Update) error {
		patientCount, sum := len(update.patients), cohort.values.SumPatients(cohort.findNumbers(update.patients))
		return update.finishPatients(nil, patientCount, func() (outcome, error) {
			return outcomeResult, update.accumulator.AddClippedSum(sum, patientCount)
		})
	})
}
