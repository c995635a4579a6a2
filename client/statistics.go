package client

import (
	"context"
	"fmt"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/agent"
)

// StatisticsResult is one value of a statistics round. Its fields are:
//
//	Statistic, Function string  // the statistic's name, and for example "mean"
//	Attribute, Group    string  // empty for all patients
//	Name                string  // the figure, such as "patient_count" or "survival"
//	Item, OtherItem     string  // a bin, a quantile, a time, or one or two columns
//	Value, Lower, Upper float64 // the noised value, and a 95% interval for the exact one
type StatisticsResult = statistics.Result

// FetchStatistics returns the results of one round of a statistics study, which are those of version round. Reading costs no
// allowance. A patient of several hospitals contributes one hospital's rows.
func (ledger *Ledger) FetchStatistics(ctx context.Context, study string, round uint64) ([]StatisticsResult, error) {
	response, err := ledger.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: study})
	if err != nil {
		return nil, err
	}
	spec, err := studyspec.Parse(response.GetStudy().GetSpec())
	if err != nil {
		return nil, err
	}
	if !spec.IsStatistics() {
		return nil, fmt.Errorf("study %q has no statistics", study)
	}
	report, err := ledger.FetchEvaluationReport(ctx, study, round)
	if err != nil {
		return nil, err
	}
	return spec.StatisticsLayout.DecodeSum(report.GetStatisticsSum())
}

// Frame is a table in memory. Its fields are RowCount int, and Columns map[string]*Column, by name in lower case.
type Frame = dataframe.Frame

// Column has one value for each row of a [Frame]. Its fields are:
//
//	Type   // "number", "boolean" (0 or 1), "date" (days since 1970) or "text" (an index in Texts)
//	Values []float64 // NaN is a missing value
//	Texts  []string
type Column = dataframe.Column

// Cohort has what each of a hospital's patients adds to one statistics study.
type Cohort = agent.Cohort

// NewCohort prepares a statistics study for [Attempt.ContributeStatistics], as 'pomona agent' does from a registered table. frame
// needs the columns of the study's data, and patientOfRow has each row's patient. Pass every row: the study's where is applied
// here, so that it cannot change whom the hospital names. Call it before AwaitAttempt, since its duration depends on the records.
func (study *Study) NewCohort(frame *Frame, patientOfRow []PatientIndex) (*Cohort, error) {
	return study.study.NewCohort(frame, patientOfRow)
}

// ContributeStatistics is ContributeUpdate for a statistics study.
func (attempt *Attempt) ContributeStatistics(ctx context.Context, cohort *Cohort) error {
	return attempt.attempt.ContributeStatistics(ctx, cohort)
}
