package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// accountWaitTimeout is the longest that a join waits for the account's calls to the ledger.
const accountWaitTimeout = 5 * time.Second

// openAccount does nothing for an agent without an AccountDirectory.
func (agent *Agent) openAccount(options Options) (err error) {
	if options.AccountDirectory == "" {
		if options.IsAccountStrict {
			return errors.New("Config.StrictAccount and Config.DiscardAccount are both set, expected at most one")
		}
		return nil
	}
	agent.isAccountStrict = options.IsAccountStrict
	principal, manifest := agent.identity.GetPrincipal(), agent.identity.GetManifest()
	agent.account, err = account.Open(account.Options{
		Path:   account.BuildPath(options.AccountDirectory, manifest.DeploymentID, principal.Hospital),
		Client: principal.Name, IsStrict: options.IsAccountStrict, Ledger: agent.site.ledger, Logger: agent.logger,
	})
	if err != nil {
		return fmt.Errorf("%w (agent.account_directory or Config.AccountDirectory sets its location)", err)
	}
	return nil
}

func (attempt *Attempt) describeForAccount() account.Attempt {
	return account.Attempt{
		ID: attempt.GetID(), LastCommit: attempt.announcement.GetLastCommit(), IsEvaluation: attempt.IsEvaluation(),
		NoiseMultiplier: attempt.getMechanism().NoiseMultiplier, SamplingRate: attempt.getMechanism().SamplingRate,
	}
}

// omitExhaustedPatients returns the patients who have the allowance for this attempt in the agent's account.
func (attempt *Attempt) omitExhaustedPatients(ctx context.Context, patients []patient.Index) ([]patient.Index, error) {
	if attempt.agent.account == nil {
		return patients, nil
	}
	ctx, cancel := context.WithTimeout(ctx, min(time.Until(attempt.GetJoinDeadline())/2, accountWaitTimeout))
	defer cancel()
	return attempt.agent.account.SelectPatients(ctx, attempt.describeForAccount(), patients)
}

// computeMaxNoiseMultiplier returns the sum's noise multiplier if the whole roster survives. No charge is for a higher one.
func computeMaxNoiseMultiplier(assignment *secagg.Assignment) (float64, error) {
	context := &assignment.Context
	return context.Parameters.ComputeEffectiveNoiseMultiplier(int(context.ClientCount - context.LargestHospitalSize))
}

// holdAllowance records the admitted patients in the agent's account.
func (attempt *Attempt) holdAllowance(assignment *secagg.Assignment, admitted []patient.Index) (account.Hold, error) {
	if attempt.agent.account == nil {
		return account.Hold{Patients: admitted}, nil
	}
	maxNoiseMultiplier, err := computeMaxNoiseMultiplier(assignment)
	if err != nil {
		return account.Hold{}, err
	}
	return attempt.agent.account.HoldAllowance(attempt.describeForAccount(), account.Admission{
		Patients: admitted, RosterIndex: assignment.ClientIndex, MaxNoiseMultiplier: maxNoiseMultiplier,
	})
}

// discardAbandonedUpdate releases the hold of the last result of Join, if it is unsealed and precedes the attempt next.
// A nil next follows every attempt.
func (study *Study) discardAbandonedUpdate(next *pomonav1.AttemptID) {
	update := study.stagedUpdate.Load()
	if update == nil {
		return
	}
	id := update.attempt.GetID()
	if next == nil || id.GetRound() < next.GetRound() || id.GetRound() == next.GetRound() && id.GetAttempt() < next.GetAttempt() {
		update.discardUnsealed()
		study.stagedUpdate.CompareAndSwap(update, nil)
	}
}
