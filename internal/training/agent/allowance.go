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
		NeedsAllPatients: attempt.feed.spec.IsStatistics(),
		NoiseMultiplier:  attempt.getMechanism().NoiseMultiplier, SamplingRate: attempt.getMechanism().SamplingRate,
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

// describeOmissions returns a join that has only the patients of cohort whom omitExhaustedPatients has left out. Without them,
// the ledger would measure a depleted cohort as a complete one.
func (attempt *Attempt) describeOmissions(cohort, selected []patient.Index) (*pomonav1.JoinRequest, error) {
	request := &pomonav1.JoinRequest{}
	if len(selected) == len(cohort) {
		return request, nil
	}
	denied, err := attempt.agent.account.ListDenied(attempt.describeForAccount(), cohort)
	if err != nil {
		return nil, err
	}
	// A duplicate is no further patient. The ledger would take it for one whose allowance is unchecked.
	request.PostponedPatientCount = uint32(max(0, len(cohort)-len(selected)-len(denied.Exhausted)-denied.DuplicateCount))
	request.HeldPatientCount = min(uint32(denied.HeldCount), request.PostponedPatientCount)
	request.ExhaustedPatientList, err = patient.EncodeList(sortPatients(denied.Exhausted))
	return request, err
}

// computeMaxNoiseMultiplier returns the sum's noise multiplier if the whole roster survives. No charge is for a higher one.
func computeMaxNoiseMultiplier(assignment *secagg.Assignment) (float64, error) {
	context := &assignment.Context
	return context.Parameters.ComputeEffectiveNoiseMultiplier(int(context.ClientCount - context.LargestHospitalSize))
}

// holdAllowance records all admitted patients in the agent's account, or fails.
func (attempt *Attempt) holdAllowance(assignment *secagg.Assignment, admitted []patient.Index) (account.Hold, error) {
	if attempt.agent.account == nil {
		return account.Hold{}, nil
	}
	maxNoiseMultiplier, err := computeMaxNoiseMultiplier(assignment)
	if err != nil {
		return account.Hold{}, err
	}
	hold, err := attempt.agent.account.HoldAllowance(attempt.describeForAccount(), account.Admission{
		Patients: admitted, RosterIndex: assignment.ClientIndex, MaxNoiseMultiplier: maxNoiseMultiplier,
	})
	if err != nil || len(hold.Patients) == len(admitted) {
		return hold, err
	}
	// The ledger charges all admitted patients of a client or none. The next join does not name the omitted ones.
	err = fmt.Errorf("the account allows %d of %d admitted patients, because another update has taken the others since the join",
		len(hold.Patients), len(admitted))
	return account.Hold{}, errors.Join(err, hold.Release())
}
