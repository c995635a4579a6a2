package demo

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

const (
	pollInterval = 100 * time.Millisecond
	// maxAttemptCount ends the demo on a machine that is too slow for the upload timeout.
	maxAttemptCount = 5
	// maxAttemptOverhead bounds how long an attempt may take beyond its upload timeout.
	maxAttemptOverhead = time.Minute

	accuracyBarWidth = 20
)

// RoundReport describes one released round.
type RoundReport struct {
	Round uint64 `json:"round"`
	// AdmittedCount patients had allowance for the round, and DeniedCount did not.
	AdmittedCount uint64 `json:"admitted_count"`
	DeniedCount   uint64 `json:"denied_count"`
	// ChargedCount is AdmittedCount less the patients of the clients that dropped out.
	ChargedCount uint64 `json:"charged_count"`
	DropoutCount int    `json:"dropout_count"`
	// Epsilon is the study's cost so far to a patient who was charged in every round.
	Epsilon float64 `json:"epsilon"`
	// Accuracy is the released model's, on the held-out records.
	Accuracy float64 `json:"accuracy"`
}

// watchRounds prints each round of the study when its model is released.
func (demo *demo) watchRounds(ctx context.Context, study string) error {
	initialModel, err := demo.operator.FetchModel(ctx, study, 0)
	if err != nil {
		return err
	}
	fmt.Fprintln(demo.output)
	const rowFormat = "%5v  %8v  %6v  %8v  %7v  %7.2f  %s"
	demo.printLine("round  admitted  denied  dropouts  charged  epsilon  held-out accuracy")
	demo.printLine(rowFormat, 0, "-", "-", "-", "-", 0.0, formatAccuracy(demo.evaluateModel(initialModel)))

	var spentUnits uint64
	for round := uint64(1); round <= uint64(demo.RoundCount); round++ {
		outcome, err := demo.waitForRelease(ctx, study, round)
		if err != nil {
			return err
		}
		released, err := demo.operator.GetModel(ctx, &pomonav1.GetModelRequest{Study: study, Version: &round, IncludeSurvivors: true})
		if err != nil {
			return err
		}
		model, err := client.DecodeModel(released.GetWeights())
		if err != nil {
			return err
		}
		costUnits := outcome.GetCostUnits()[demo.policy.GetId()]
		demo.chargeAccounts(outcome.GetAttempt(), released.GetSurvivors(), costUnits)
		spentUnits += costUnits
		epsilon, err := client.ComputeEpsilon(demo.policy, spentUnits)
		if err != nil {
			return err
		}

		row := RoundReport{
			Round:         round,
			AdmittedCount: outcome.GetAdmittedCount(),
			DeniedCount:   outcome.GetNamedCount() - outcome.GetAdmittedCount(),
			ChargedCount:  outcome.GetChargedCount(),
			DropoutCount:  len(demo.clients) - len(released.GetSurvivors()),
			Epsilon:       epsilon,
			Accuracy:      demo.evaluateModel(model),
		}
		demo.printLine(rowFormat, round, row.AdmittedCount, row.DeniedCount, row.DropoutCount, row.ChargedCount, row.Epsilon,
			formatAccuracy(row.Accuracy))
		demo.report.Rounds, demo.report.Accuracy = append(demo.report.Rounds, row), row.Accuracy
	}
	fmt.Fprintln(demo.output)
	demo.printLine("A denied patient has too little allowance left. A dropout's patients are not charged.")
	demo.printLine("Epsilon is the cost so far to a patient who was charged in every round.")
	demo.printLine("Its first step is larger because it includes a fixed term for delta.")
	return nil
}

// waitForRelease returns the attempt that released a round's model.
func (demo *demo) waitForRelease(ctx context.Context, study string, round uint64) (*pomonav1.Outcome, error) {
	for attempt := uint32(1); attempt <= maxAttemptCount; attempt++ {
		var outcome *pomonav1.Outcome
		err := pollUntil(ctx, demo.UploadTimeout+maxAttemptOverhead, func(ctx context.Context) (bool, error) {
			response, err := demo.operator.ListAttempts(ctx,
				&pomonav1.ListAttemptsRequest{Study: study, FirstRound: round, FirstAttempt: attempt, Limit: 1})
			if err != nil {
				return false, err
			}
			if len(response.GetAttempts()) == 0 {
				return false, demo.checkStudyNotPaused(ctx, study)
			}
			outcome = response.GetAttempts()[0]
			return outcome.GetState() > pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED, nil
		})
		switch {
		case err != nil:
			return nil, fmt.Errorf("wait for round %d, attempt %d: %w", round, attempt, err)
		case outcome.GetState() == pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED:
			return outcome, nil
		case outcome.GetState() == pomonav1.OutcomeState_OUTCOME_STATE_FAILED:
			return nil, fmt.Errorf("round %d failed: %s: %s", round, outcome.GetReason(), outcome.GetDetail())
		}
		demo.printLine("%5d  attempt %d ended with no charge: %s", round, attempt, outcome.GetReason())
	}
	return nil, fmt.Errorf("round %d had no model after %d attempts: on a slow or busy machine, raise --upload-timeout from %v",
		round, maxAttemptCount, demo.UploadTimeout)
}

// checkStudyNotPaused returns an error with the state_reason of a paused study, which starts no attempt.
func (demo *demo) checkStudyNotPaused(ctx context.Context, name string) error {
	response, err := demo.operator.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: name})
	if study := response.GetStudy(); study.GetState() == pomonav1.StudyState_STUDY_STATE_PAUSED {
		return fmt.Errorf("study %q is paused: %s", name, study.GetStateReason())
	}
	return err
}

// chargeAccounts adds a round's cost for each patient whom a surviving client was given.
func (demo *demo) chargeAccounts(id *pomonav1.AttemptID, survivors []string, costUnits uint64) {
	for _, trainingClient := range demo.clients {
		if admitted, found := trainingClient.admittedPatients.Load(makeAttemptKey(id)); found &&
			slices.Contains(survivors, trainingClient.name) {
			for _, patient := range admitted.([]client.PatientIndex) {
				demo.accounts[patient] += costUnits
			}
		}
	}
}

func (demo *demo) evaluateModel(model *client.Model) float64 {
	return viewNetwork(model.GetWeights()).computeAccuracy(demo.population.heldOut)
}

func formatAccuracy(accuracy float64) string {
	return fmt.Sprintf("%5.1f%% %s", 100*accuracy, strings.Repeat("#", int(accuracy*accuracyBarWidth+0.5)))
}

// pollUntil calls isDone every pollInterval, until it returns true or an error, or timeout passes.
func pollUntil(ctx context.Context, timeout time.Duration, isDone func(context.Context) (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		if done, err := isDone(ctx); done || err != nil {
			return err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
