package main

import (
	"context"
	"fmt"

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

func checkRefusals(analysis *analysis, report reporter) {
	for _, refusal := range analysis.Refusals {
		if refusal.Error == "" {
			report("%s was accepted", refusal.Call)
		} else if !refusal.IsExpectedError {
			report("%s failed with the undocumented error %q", refusal.Call, refusal.Error)
		}
	}
}
