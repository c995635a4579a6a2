package client

import (
	"context"
	"fmt"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// StudyReport is what a publication of a study's results needs.
type StudyReport struct {
	// Study has the fraction of the cohort that was denied, in PeakDeniedPercent. The true one may be higher
	// unless MeasuredRoundCount covers every charged round.
	Study *pomonav1.Study
	// Epsilon at Delta covers every charged round, under Assumptions. Order is the Rényi order that gives it.
	Epsilon, Delta float64
	Order          int
	// PlannedEpsilon covers all rounds of the specification.
	PlannedEpsilon float64
	Assumptions    []string
	// Receipt is that of the latest model. It is nil until a round has released one.
	Receipt *pomonav1.Receipt
	// IsStatistics is true for a study without a model. Its Receipt shows that a round was charged, and does not cover the figures.
	IsStatistics bool
}

// FetchStudyReport returns the guarantee, at delta, of the rounds that a study has run.
func (ledger *Ledger) FetchStudyReport(ctx context.Context, name string, delta float64) (*StudyReport, error) {
	response, err := ledger.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: name})
	if err != nil {
		return nil, err
	}
	study := response.GetStudy()
	spec, err := studyspec.Parse(study.GetSpec())
	if err != nil {
		return nil, err
	}
	report, charged := &StudyReport{Study: study, Delta: delta, IsStatistics: spec.IsStatistics()}, studyplan.ListChargedRounds(spec, study)
	if report.Epsilon, report.Order, err = charged.ComputeEpsilon(delta); err != nil {
		return nil, err
	}
	if report.PlannedEpsilon, _, err = studyplan.ListRounds(spec).ComputeEpsilon(delta); err != nil {
		return nil, err
	}
	report.Assumptions = report.listAssumptions(charged)
	// Another researcher's receipt is refused, and so is their report, which would lack the denied fraction.
	if version := study.GetLatestVersion(); version > 0 {
		receipt, err := ledger.GetReceipt(ctx, &pomonav1.GetReceiptRequest{Study: name, Version: version})
		if err != nil {
			return nil, err
		}
		report.Receipt = receipt.GetReceipt()
	}
	return report, nil
}

func (report *StudyReport) listAssumptions(charged studyplan.Rounds) []string {
	assumptions := []string{"Two runs are neighbors if one patient contributes all of their records to one, and zero to the other. " +
		"Both have the same cohort: the operator sees who is in it, under pseudonyms. " +
		"A person with two tokens that the operator had not merged before the study's first round counts as two patients, " +
		"and has up to four times the Rényi cost."}
	for _, rounds := range charged {
		assumptions = append(assumptions, fmt.Sprintf(
			"%d rounds each released a sum of vectors that were clipped for each patient, with noise_multiplier %v and Poisson sampling at rate %v.",
			rounds.Count, rounds.NoiseMultiplier, rounds.SamplingRate))
	}
	assumptions = append(assumptions,
		fmt.Sprintf("The rounds are composed by Rényi differential privacy at order %d. "+
			"Each is counted at the cost that it reserved, which covers the most dropouts that the study allows.", report.Order),
		"The hospitals' programs computed each patient's vector from that patient's records alone, and the parties behaved as the threat model requires.",
		"The guarantee covers this study alone. Other studies on the same patients, such as earlier choices of its settings, add to it.")
	if report.IsStatistics && report.Study.GetLatestVersion() > 0 {
		assumptions = append(assumptions, "The receipt shows that the latest round was charged before its release. It does not cover the figures.")
	}
	if report.Study.GetState() != pomonav1.StudyState_STUDY_STATE_COMPLETE {
		assumptions = append(assumptions, fmt.Sprintf(
			"The study is not complete. If its results decided when it ended, cite the epsilon of all planned rounds instead, which is %.6g.",
			report.PlannedEpsilon))
	}
	return assumptions
}
