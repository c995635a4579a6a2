package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/pomona-consortium/pomona/client"
)

const (
	restatedPatientCount = 48
	maxStatementCount    = 4 * restatedPatientCount
)

// PriorStatement is an acknowledged enrollment that states prior spend, from its first try. The patient was first
// enrolled without any.
type PriorStatement struct {
	Interval
	Patient  uint32
	Hospital int
	Units    uint64
}

// statePriorSpend states equal, differing and excessive values until loadCtx ends, and repeats each until it succeeds.
func (run *run) statePriorSpend(ctx, loadCtx context.Context) {
	random := run.newRandom("prior spend")
	for sleepFor(loadCtx, run.duration/maxStatementCount) {
		statement := PriorStatement{
			Interval{Start: run.getTime()}, drawElement(random, run.population.restated), random.IntN(hospitalCount),
			unitsPerRenyi * drawElement(random, []uint64{10, 10, 10, 10, 5, 25, 1 + random.Uint64N(190)}),
		}
		enrollment := client.Enrollment{
			Policy: "small", Tokens: []client.Token{run.population.tokens[statement.Patient]},
			PriorSpendUnits: []uint64{statement.Units},
		}
		if err := waitUntil(ctx, func(ctx context.Context) error {
			_, err := run.hospitals[statement.Hospital].EnrollTokens(ctx, enrollment)
			run.recordError(err)
			return err
		}); err != nil {
			run.reportIncident("stating the prior spend of patient %d: %v", statement.Patient, err)
			return
		}
		statement.End = run.getTime()
		appendLocked(run, &run.record.PriorStatements, statement)
	}
}

// importPriorSpend states one patient's prior spend with `pomona patients import`, and reads the balance after each import.
func (run *run) importPriorSpend(ctx context.Context) error {
	const operator = hospitalCount
	sender, path := run.newSequenceClient("imports"), run.cluster.getPath("prior-spend.csv")
	token := drawToken(sender.random)
	for index, statement := range []struct {
		hospital   int
		renyiValue uint64
		isConflict bool
	}{
		{0, 2, false}, {0, 2, false}, {1, 2, true}, {1, 2, false}, {0, 2, false}, {operator, 2, true}, {operator, 2, false},
		{1, 1, true}, {1, 3, true}, {0, 3, true}, {2, 0, false},
	} {
		config := formatHospitalName(statement.hospital) + ".toml"
		if statement.hospital == operator {
			config = "admin.toml"
		}
		if err := os.WriteFile(path, fmt.Appendf(nil, "token,prior_spend\n%x,%d\n", token[:], statement.renyiValue), 0o600); err != nil {
			return err
		}
		importErr := run.cluster.runCommand(ctx, "patients", "import", path, "--policy", "large", "--config", run.cluster.getPath(config))
		if run.recordError(importErr) != statement.isConflict {
			run.reportIncident("import %d of prior spend, %+v, ended with the error %v", index, statement, importErr)
		}
		patients, err := run.hospitals[0].ResolveTokens(ctx, []client.Token{token})
		if err != nil {
			return errors.Join(importErr, err)
		}
		sender.tokens[patients[0]], sender.PolicyIDs[patients[0]] = token, 0
		units := []uint64{statement.renyiValue * unitsPerRenyi}
		sender.recordStep(&Step{Kind: stepPriorSpend, Hospital: statement.hospital, Patients: patients, Units: units})
		sender.readBalance(ctx, patients[0])
	}
	return sender.err
}

// computePrior applies the rules of docs/privacy-officer/prior-spend.md to the patient's statements that satisfy include.
func (analysis *analysis) computePrior(patient uint32, include func(PriorStatement) bool) uint64 {
	var hospitalUnits [hospitalCount]uint64
	var totalUnits uint64
	for _, statement := range analysis.PriorStatements {
		if statement.Patient != patient || !include(statement) || statement.Units <= hospitalUnits[statement.Hospital] {
			continue
		}
		totalUnits += statement.Units - hospitalUnits[statement.Hospital]
		hospitalUnits[statement.Hospital] = statement.Units
	}
	return analysis.Patients[patient].PriorUnits + totalUnits
}

func (analysis *analysis) computeMinPrior(read BudgetRead) uint64 {
	return analysis.computePrior(read.Patient, func(statement PriorStatement) bool { return statement.End < read.Start })
}

// computeMaxPrior includes the parts of a merge, which checkMergedRead verifies.
func (analysis *analysis) computeMaxPrior(read BudgetRead) uint64 {
	if read.Merge.GetSpendUnbounded() || read.Merge.GetOverlapUnbounded() {
		return math.MaxInt64
	}
	return read.Merge.GetSpendUnits() + read.Merge.GetOverlapUnits() + read.Merge.GetWithheldUnits() +
		analysis.computePrior(read.Patient, func(statement PriorStatement) bool { return statement.Start < read.End })
}

// computeFinalTotal is computeFinalSpend with the later statements, which may take it above the capacity.
func (analysis *analysis) computeFinalTotal(patient uint32) uint64 {
	units, _ := analysis.sumCharges(patient, func(charge) bool { return true })
	return units + analysis.computePrior(patient, func(PriorStatement) bool { return true })
}

// checkPriorSpend requires that each reservation after a statement counts it. The last of them also had to count
// all the others, and every hold that was acknowledged before the latest request.
func checkPriorSpend(analysis *analysis, report reporter) {
	for _, statement := range analysis.PriorStatements {
		var latestRequest time.Duration
		for _, added := range analysis.charges[statement.Patient] {
			latestRequest = max(latestRequest, added.requestedAt)
		}
		units, _ := analysis.sumCharges(statement.Patient, func(added charge) bool {
			return added.requestedAt > statement.End || added.heldBy < latestRequest
		})
		units += analysis.computePrior(statement.Patient, func(other PriorStatement) bool {
			return other.End <= statement.End
		})
		if capacity := analysis.getCapacity(statement.Patient); latestRequest > statement.End && units > capacity {
			report("a charge after %+v raised the spend to %d, above the capacity %d", statement, units, capacity)
		}
	}
}
