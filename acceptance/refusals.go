package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
)

// Refusal is a call that the manual says is refused. It names tracked patients, so any charge also fails checkFinalBalances.
type Refusal struct {
	Call, Error     string
	IsExpectedError bool // the error is the documented one
}

func (run *run) recordRefusal(call string, err error, isExpectedError bool) {
	refusal := Refusal{Call: call, IsExpectedError: isExpectedError}
	if run.recordError(err) {
		refusal.Error = err.Error()
	}
	appendLocked(run, &run.record.Refusals, refusal)
}

// sendKeysWithTokens sends reservations whose key contains a patient's token, through the library and directly.
func (run *run) sendKeysWithTokens(ctx context.Context) {
	patient, otherPatient := run.population.hot[0], run.population.hot[1]
	token, keyCount := run.population.tokens[patient], 0
	for caller, ledger := range map[string]pomonav1connect.LedgerServiceClient{
		"a hospital": run.hospitals[0], "a hospital without the library": run.hospitalNodes[1][0], "the operator": run.operator,
	} {
		for description, selection := range map[string]*pomonav1.PatientSelection{
			"that token":    client.SelectTokens([]client.Token{token}),
			"its index":     client.SelectPatients([]uint32{patient}),
			"another token": client.SelectTokens([]client.Token{run.population.tokens[otherPatient]}),
		} {
			for _, format := range []string{"%d-%x", "query%d%Xa"} {
				keyCount++
				_, err := ledger.ReserveBudget(ctx, &pomonav1.ReserveBudgetRequest{
					Key: fmt.Sprintf(format, keyCount, token[:]), Patients: selection, Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 10},
				})
				run.recordRefusal(fmt.Sprintf("a reservation by %s with a token in the key %q that names %s", caller, format, description),
					err, client.GetErrorReason(err) == pomonav1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT)
			}
		}
	}
}

// joinWithoutRehearsal tries each way to train in a sampled study before study has a training time.
func (trainer *trainingClient) joinWithoutRehearsal(ctx context.Context, approval client.Approval, study *client.Study) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	cancelCalls := func(context.Context, *client.Model, *client.Update) error {
		cancel()
		return nil
	}
	expectError := func(call string, err, expected error) {
		trainer.run.recordRefusal(fmt.Sprintf("%s of %s in a sampled study", call, trainer.name), err, errors.Is(err, expected))
	}
	expectError("Run without a rehearsal", trainer.agent.Run(ctx, approval, trainer.patients, cancelCalls), client.ErrRehearsalRequired)
	attempt, err := study.AwaitAttempt(ctx)
	if err == nil && trainer.index%2 == 0 {
		_, err = attempt.Join(ctx, trainer.patients)
	} else if err == nil {
		err = attempt.ContributeUpdate(ctx, trainer.patients, cancelCalls)
	}
	expectError("a staged join without a rehearsal", err, client.ErrRehearsalRequired)
	expectError("SetTrainingTime(time.Hour)", study.SetTrainingTime(time.Hour), client.ErrTrainerTooSlow)
}

const undeclaredTimeScript = `import sys, pomona
with pomona.open_study("sampled", open(sys.argv[1]).read().split()) as study:
    next(iter(study))
`

// openStudyWithoutTrainingTime runs a Python loop in the sampled study without setting training_seconds.
func (run *run) openStudyWithoutTrainingTime(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	cluster, hash := run.cluster, fmt.Sprintf("%x", run.approvals["sampled"].SpecHash)
	config := cluster.getPath("agent-0.toml")
	if err := cluster.runCommand(ctx, "agent", "approve", "sampled", "--hash", hash, "--config", config); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, cluster.python, "-c", undeclaredTimeScript, cluster.getPath("python-0.tokens"))
	command.Env = append(os.Environ(), cluster.servers[rolePython][0].environment...)
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	_, message, _ := strings.Cut(string(output), "AgentError: ")
	run.recordRefusal("open_study without training_seconds in a sampled study", err, strings.Contains(message, "training_seconds"))
	return nil
}

func checkRefusals(analysis *analysis, report reporter) {
	for _, refusal := range analysis.Refusals {
		if refusal.Error == "" {
			report("%s was accepted", refusal.Call)
		} else if !refusal.IsExpectedError {
			report("%s failed with the undocumented error %q", refusal.Call, refusal.Error)
		}
	}
}
