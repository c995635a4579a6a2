package main

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strings"
)

// AccountRow is one row of `pomona patients reconcile`, over the accounts of all of a hospital's agents.
type AccountRow struct {
	Hospital, Status                   string
	Patient                            uint32
	MinUnits, MaxUnits, WorstCaseUnits uint64
}

// getAccountDirectory returns the account that a hospital's Go clients share.
func (cluster *cluster) getAccountDirectory(hospital int) string {
	return cluster.getPath("accounts", formatHospitalName(hospital))
}

// reconcileAccounts records the rows of tracked patients. The command's exit code covers the bulk patients and those of the tables.
func (run *run) reconcileAccounts(ctx context.Context) error {
	cluster := run.cluster
	for index := range hospitalCount {
		hospital := formatHospitalName(index)
		path := cluster.getPath(hospital + ".balances.csv")
		arguments := []string{
			"patients", "reconcile", "--output", path, "--config", cluster.getPath(hospital + ".toml"),
			cluster.getAccountDirectory(index),
		}
		if cluster.python != "" {
			arguments = append(arguments, cluster.getPath("data", fmt.Sprint("agent-", index), "account"))
		}
		if err := cluster.runCommand(ctx, arguments...); err != nil {
			run.reportIncident("%v", err)
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		table, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
		if err != nil {
			return err
		}
		var row AccountRow
		fields := map[string]any{
			"status": &row.Status, "patient_index": &row.Patient, "account_min_units": &row.MinUnits,
			"account_max_units": &row.MaxUnits, "account_worst_case_units": &row.WorstCaseUnits,
		}
		for _, cells := range table[1:] {
			row = AccountRow{Hospital: hospital}
			for column, field := range fields {
				if _, err := fmt.Sscan(cells[slices.Index(table[0], column)], field); err != nil {
					return fmt.Errorf("column %s of %s: %w", column, path, err)
				}
			}
			if !run.record.Patients[row.Patient].Bulk && !run.tablePatients[row.Patient] {
				run.record.AccountRows = append(run.record.AccountRows, row)
			}
		}
	}
	return nil
}

type accountID struct {
	hospital string
	patient  uint32
}

// sumHospitalCharges returns what each hospital's uploads cost each tracked patient.
func (analysis *analysis) sumHospitalCharges() map[accountID]uint64 {
	units := map[accountID]uint64{}
	for _, patient := range analysis.listTrackedPatients() {
		for _, added := range analysis.charges[patient] {
			if hospital, _, isRound := strings.Cut(added.client, "/"); isRound {
				units[accountID{hospital, patient}] += added.units
			}
		}
	}
	return units
}

// checkAccounts requires that a hospital's accounts bound the charges of its uploads from both sides, after every
// crash of its agents.
func checkAccounts(analysis *analysis, report reporter) {
	chargedUnits := analysis.sumHospitalCharges()
	for _, row := range analysis.AccountRows {
		id := accountID{row.Hospital, row.Patient}
		if units := chargedUnits[id]; row.MinUnits > units || units > row.MaxUnits || row.MaxUnits > row.WorstCaseUnits {
			report("%+v does not bound the %d charged units", row, units)
		}
		if row.Status != "consistent" {
			report("%+v is not consistent", row)
		}
		delete(chargedUnits, id)
	}
	for id := range chargedUnits {
		report("%s has no row for patient %d", id.hospital, id.patient)
	}
}
