package main

import (
	"fmt"
	"log"
	"slices"
	"sync"
)

// reporter receives one violation.
type reporter func(format string, arguments ...any)

// checks has one entry for each promise in journal/independent-check.md.
var checks = []struct {
	name  string
	check func(*analysis, reporter)
}{
	{"allowance", checkAllowance},
	{"exactly-once", checkFinalBalances},
	{"remaining", checkRemaining},
	{"read-instants", checkReadInstants},
	{"read-order", checkReadOrder},
	{"reserved", checkReservedUnits},
	{"committed", checkCommitted},
	{"statements", checkStatements},
	{"withdrawal", checkWithdrawals},
	{"merges", checkMerges},
	{"study-cap", checkStudyCaps},
	{"ceilings", checkCeilings},
	{"prior-spend", checkPriorSpend},
	{"transactions", checkTransactions},
	{"sequences", checkSequences},
	{"refusals", checkRefusals},
	{"costs", checkCosts},
	{"gate", checkGate},
	{"rounds", checkRounds},
	{"sums", checkSums},
	{"masking", checkMasking},
	{"noise", checkNoise},
	{"noisy-rounds", checkNoisyRounds},
	{"python", checkPython},
	{"approvals", checkApprovals},
	{"renewal", checkRenewals},
	{"expiry", checkExpiry},
	{"audit", checkAuditLogs},
	{"access-log", checkAccessLog},
	{"auditor-only", checkAuditorOnly},
	{"accounts", checkAccounts},
	{"restore", checkRestore},
	{"losses", checkLosses},
	{"archive", checkArchiveOutages},
	{"history", checkSealedHistory},
	{"projects", checkProjects},
	{"bundles", checkBundles},
	{"statistics", checkStatistics},
	{"version", checkClusterVersions},
	{"secrecy", checkTokenSecrecy},
	{"progress", checkProgress},
	{"coverage", checkCoverage},
}

// findViolations returns the violations of each check that has any. The checks only read analysis, and run concurrently.
func findViolations(analysis *analysis) map[string][]string {
	violations := map[string][]string{}
	var mutex sync.Mutex
	var running sync.WaitGroup
	for _, entry := range checks {
		running.Go(func() {
			entry.check(analysis, func(format string, arguments ...any) {
				mutex.Lock()
				defer mutex.Unlock()
				violations[entry.name] = append(violations[entry.name], fmt.Sprintf(format, arguments...))
			})
		})
	}
	running.Wait()
	return violations
}

// printReport returns an error if the record has a violation.
func printReport(record *Record) error {
	analysis := analyzeRecord(record)
	for _, count := range countEvents(analysis) {
		log.Printf("%8d %s", count.value, count.name)
	}
	violations := findViolations(analysis)
	for _, entry := range checks {
		found := violations[entry.name]
		log.Printf("%-13s %d violations", entry.name, len(found))
		for _, violation := range found[:min(len(found), 5)] {
			log.Print("    ", violation)
		}
	}
	if len(violations) > 0 {
		return fmt.Errorf("%d of %d checks found violations", len(violations), len(checks))
	}
	return nil
}

type eventCount struct {
	name     string
	value    int
	required bool
}

func countMatches[T any](list []T, matches func(T) bool) (count int) {
	for _, element := range list {
		if matches(element) {
			count++
		}
	}
	return count
}

func countEvents(analysis *analysis) []eventCount {
	countTransactions := func(matches func(*Transaction) bool) int { return countMatches(analysis.Transactions, matches) }
	_, hasPython := analysis.Studies[pythonStudy]
	// Runs have all of the studies. A record without this one has only the basic load.
	_, hasFullLoad := analysis.Studies[largeCohortStudy]
	countRounds := func(study string) int {
		return countMatches(analysis.rounds, func(charged round) bool { return charged.ID.Study == study })
	}
	sequenceCounts := analysis.replaySequences(func(string, ...any) {})
	return []eventCount{
		{"fault scenarios", len(analysis.Faults), true},
		{"charged rounds", len(analysis.rounds), true},
		{"attempts without a charge", len(analysis.FinalAttempts) - len(analysis.rounds), true},
		{"charged rounds with a dropout", countMatches(analysis.rounds, func(charged round) bool {
			return len(charged.survivors) < len(analysis.contributions[charged.ID])
		}), false},
		{"charged Python rounds", len(analysis.listPythonRounds()), hasPython},
		{
			"charged Python rounds without a client",
			countMatches(analysis.listPythonRounds(), func(charged round) bool { return len(charged.survivors) < hospitalCount }),
			false,
		},
		{"charged rounds of the large cohort", countRounds(largeCohortStudy), hasFullLoad},
		{"charged rounds of the large model", countRounds(largeModelStudy), hasFullLoad},
		{"charged rounds of nearly pure noise", countRounds(noisyStudy), hasFullLoad},
		{"revoked approvals", len(analysis.Revocations), false},
		{"renewed certificates", len(analysis.Renewals), false},
		{"transactions", len(analysis.Transactions), true},
		{"committed transactions", countTransactions(func(transaction *Transaction) bool { return transaction.Final.isCharged() }), true},
		{"committed transactions without a denial", countTransactions(func(transaction *Transaction) bool {
			return int(transaction.Final.ChargedCount) == len(transaction.Named)-len(transaction.Uncharged) &&
				transaction.Final.isCharged()
		}), hasFullLoad},
		{"committed transactions of over 1,000 patients", countTransactions(func(transaction *Transaction) bool {
			return transaction.Final.isCharged() && len(transaction.Named) > 1000
		}), hasFullLoad},
		{
			"expired transactions",
			countTransactions(func(transaction *Transaction) bool { return transaction.Final.State == stateExpired }),
			false,
		},
		{"transactions with a failed call", countTransactions(func(transaction *Transaction) bool {
			return slices.ContainsFunc(transaction.Calls, func(call Call) bool { return call.Error != "" })
		}), false},
		{"transactions with a refused call", countTransactions(func(transaction *Transaction) bool {
			return slices.ContainsFunc(transaction.Calls, func(call Call) bool { return call.Reason != 0 })
		}), true},
		{
			"patients with less than 0.01 left",
			countMatches(analysis.FinalBudgets, func(read BudgetRead) bool { return read.Remaining < unitsPerRenyi/100 }),
			false,
		},
		{"sequences", len(analysis.Sequences), hasFullLoad},
		{"admissions in sequences", sequenceCounts.admitted, hasFullLoad},
		{"denials of exhausted patients in sequences", sequenceCounts.exhausted, hasFullLoad},
		{"answers in sequences that depend on one unit", sequenceCounts.withinOneUnit, hasFullLoad},
		{"answers in sequences that a fault made ambiguous", sequenceCounts.ambiguous, false},
		{"calls that must be refused", len(analysis.Refusals), hasFullLoad},
		{"withdrawals", len(analysis.Withdrawals), true},
		{"merges", len(analysis.Merges), hasFullLoad},
		{"persons charged after their merge", countMatches(analysis.Merges, analysis.isChargedAfterMerge), false},
		{"later statements of prior spend", len(analysis.PriorStatements), hasFullLoad},
		{"statements without names", countMatches(analysis.BudgetReads, func(read BudgetRead) bool {
			return read.Unnamed
		}), hasFullLoad},
		{"access records", len(analysis.AccessRecords), true},
		{"restricted calls", len(analysis.RestrictedCalls), hasFullLoad},
		{"account rows", len(analysis.AccountRows), true},
		{"patients admitted after the restore", len(analysis.Restore.Admitted), true},
		{"losses under load", analysis.Losses.Count, hasFullLoad},
		{"commits between the losses", countMatches(analysis.Losses.Calls, func(call LossCall) bool { return call.IsCommitted }), hasFullLoad},
		{"rounds between the losses", len(analysis.Losses.Charges), hasFullLoad},
		{"enrollments between the losses", len(analysis.Losses.Patients), hasFullLoad},
		{"records that the nodes dropped", int(analysis.SealedHistory.DroppedCount), false},
		{"decision groups", len(analysis.AuditLogs), true},
		{"studies that got a grant", countMatches(analysis.ProjectStudies, func(study *ProjectStudy) bool { return !study.IsRefused }), hasFullLoad},
		{"studies that the project refused", countMatches(analysis.ProjectStudies, func(study *ProjectStudy) bool { return study.IsRefused }), hasFullLoad},
		{"figures of statistics", len(analysis.Statistics.Figures), hasPython && hasFullLoad},
		{"budget reads", len(analysis.BudgetReads), true},
		{"batched budget reads", countMatches(analysis.BudgetReads, BudgetRead.isBatched), true},
		{"provisional budget reads", countMatches(analysis.BudgetReads, func(read BudgetRead) bool { return read.Provisional }), false},
		{"model reads", len(analysis.ModelReads), true},
		{"batched model reads", countMatches(analysis.ModelReads, func(read ModelRead) bool { return read.Source == batchedSource }), true},
		{"audit heads", len(analysis.AuditHeads), true},
	}
}

// checkCoverage fails a record in which other checks would pass for lack of events.
func checkCoverage(analysis *analysis, report reporter) {
	for _, count := range countEvents(analysis) {
		if count.required && count.value == 0 {
			report("the record has no %s", count.name)
		}
	}
	if expected := len(analysis.listTrackedPatients()); len(analysis.FinalBudgets) != expected {
		report("the record has %d final budgets, expected %d", len(analysis.FinalBudgets), expected)
	}
}

func checkProgress(analysis *analysis, report reporter) {
	for _, incident := range analysis.Incidents {
		report("%s", incident)
	}
}

func checkRenewals(analysis *analysis, report reporter) {
	for _, renewal := range analysis.Renewals {
		if renewal.IssuedExpiry <= renewal.OldExpiry {
			report("%+v does not extend the certificate", renewal)
		} else if renewal.ServedExpiry != renewal.IssuedExpiry {
			report("%+v was not reloaded", renewal)
		}
	}
}

const expectedClusterVersion = 5

// checkClusterVersions requires that no fault, old disk or new node lowers the version.
func checkClusterVersions(analysis *analysis, report reporter) {
	versions := analysis.ClusterVersions
	if len(versions) == 0 || !slices.IsSorted(versions) || slices.Max(versions) != expectedClusterVersion {
		report("the cluster versions are %v, expected them to rise to %d", versions, expectedClusterVersion)
	}
}

func checkTokenSecrecy(analysis *analysis, report reporter) {
	for _, location := range analysis.TokenLeaks {
		report("a patient token is in %s", location)
	}
}

// checkAuditLogs requires intact chains that continue every head seen earlier, with one record of
// each final state.
func checkAuditLogs(analysis *analysis, report reporter) {
	recordCounts := map[AuditEntry]int{}
	for group, entries := range analysis.AuditLogs {
		previous := ""
		for position, entry := range entries {
			if entry.PreviousSHA256 != previous {
				report("the chain of group %d breaks at position %d", group, position)
			}
			previous = entry.SHA256
			recordCounts[AuditEntry{Subject: entry.Subject, State: entry.State}]++
		}
	}
	for _, head := range analysis.AuditHeads {
		entries := analysis.AuditLogs[head.Group]
		if head.RecordCount > uint64(len(entries)) || head.RecordCount > 0 && entries[head.RecordCount-1].SHA256 != head.LastSHA256 {
			report("the log of group %d does not continue its head at %d records", head.Group, head.RecordCount)
		}
	}
	requireRecord := func(subject string, outcome Outcome) {
		if count := recordCounts[AuditEntry{Subject: subject, State: outcome.State}]; count != 1 && outcome.State != 0 {
			report("%s has %d records in state %s, expected 1", subject, count, outcome.State)
		}
	}
	for _, transaction := range analysis.Transactions {
		requireRecord(transaction.Key, transaction.Final)
	}
	for _, attempt := range analysis.FinalAttempts {
		requireRecord(attempt.ID.String(), attempt.Outcome)
		if attempt.State == stateReleased {
			requireRecord(attempt.ID.String(), Outcome{State: stateCommitted})
		}
	}
}
