package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

const (
	accessEnrollment  = pomonav1.AccessKind_ACCESS_KIND_ENROLLMENT
	accessWithdrawal  = pomonav1.AccessKind_ACCESS_KIND_WITHDRAWAL
	accessStatement   = pomonav1.AccessKind_ACCESS_KIND_STATEMENT_READ
	accessTransaction = pomonav1.AccessKind_ACCESS_KIND_DIRECT_TRANSACTION
	accessMerge       = pomonav1.AccessKind_ACCESS_KIND_MERGE
)

// AccessRecord is one record of the access log. Key, State and Uncharged are those of a direct transaction.
type AccessRecord struct {
	Kind                 pomonav1.AccessKind
	Actor, Hospital, Key string
	TimeUnixMilli        int64
	State                pomonav1.OutcomeState
	Patients, Uncharged  []uint32
}

// readStatements reads statements of every group of patients at random nodes, as the auditor or as a hospital.
func (run *run) readStatements(ctx context.Context) {
	random := run.newRandom("statements")
	var readers sync.WaitGroup
	defer readers.Wait()
	for sleepFor(ctx, 25*time.Millisecond) {
		patient, nodes, isHospital := run.drawAnyPatient(random), run.auditorNodes, random.IntN(3) == 0
		if isHospital {
			nodes = drawElement(random, run.hospitalNodes)
		}
		index := random.IntN(len(nodes))
		readers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			if read, err := run.readBudget(ctx, nodes[index], fmt.Sprint("ledger-", index+1), patient); !run.recordError(err) {
				read.Unnamed = isHospital
				appendLocked(run, &run.record.BudgetReads, read)
			}
		})
	}
}

func (run *run) sendRestrictedCalls(ctx context.Context) {
	run.record.RestrictedCalls = map[string]pomonav1.ErrorReason{}
	for role, ledger := range map[string]*client.Ledger{"the operator": run.operator, "a hospital": run.hospitals[0]} {
		request := &pomonav1.ListAccessRecordsRequest{GroupKind: pomonav1.GroupKind_GROUP_KIND_DECISION}
		_, err := ledger.ListAccessRecords(ctx, request)
		run.record.RestrictedCalls["ListAccessRecords by "+role] = client.GetErrorReason(err)
		_, err = ledger.ListAuditRecords(ctx, &pomonav1.ListAuditRecordsRequest{IncludeSalts: true})
		run.record.RestrictedCalls["include_salts by "+role] = client.GetErrorReason(err)
	}
}

func (run *run) readAccessLog(ctx context.Context) (records []AccessRecord, err error) {
	layout, err := run.operator.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	if err != nil {
		return nil, err
	}
	for kind, groupCount := range map[pomonav1.GroupKind]uint32{
		pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD: shardCount, pomonav1.GroupKind_GROUP_KIND_DECISION: layout.DecisionGroupCount,
	} {
		for group := range groupCount {
			if records, err = run.appendAccessRecords(ctx, records, kind, group); err != nil {
				return nil, err
			}
		}
	}
	return records, nil
}

func (run *run) appendAccessRecords(ctx context.Context, records []AccessRecord, kind pomonav1.GroupKind, group uint32) ([]AccessRecord, error) {
	var cursor []byte
	for {
		request := &pomonav1.ListAccessRecordsRequest{GroupKind: kind, GroupIndex: group, Cursor: cursor}
		page, err := run.auditor.ListAccessRecords(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, record := range page.Records {
			patients, patientsErr := client.DecodePatientSet(record.PatientSet)
			uncharged, unchargedErr := client.DecodePatientSet(record.UnchargedPatientSet)
			if err := errors.Join(patientsErr, unchargedErr); err != nil {
				return nil, err
			}
			records = append(records, AccessRecord{
				record.Kind, record.Actor, record.Hospital, record.Transaction.GetTransaction().GetKey(), record.TimeUnixMs,
				record.Transaction.GetState(), patients, uncharged,
			})
		}
		if cursor = page.NextCursor; len(cursor) == 0 {
			return records, nil
		}
	}
}

// checkAccessLog requires a record of each acknowledged call, and exactly one of each admitted transaction.
func checkAccessLog(analysis *analysis, report reporter) {
	type access struct {
		kind       pomonav1.AccessKind
		patient    uint32
		byHospital bool
	}
	missingCounts, transactionRecords := map[access]int{}, map[string][]AccessRecord{}
	for patient, enrolled := range analysis.Patients {
		missingCounts[access{accessEnrollment, patient, true}] = hospitalCount
		if enrolled.Late {
			missingCounts[access{accessEnrollment, patient, true}] = 1
		}
	}
	for _, statement := range analysis.PriorStatements {
		missingCounts[access{accessEnrollment, statement.Patient, true}]++
	}
	for patient := range analysis.merges {
		missingCounts[access{accessMerge, patient, false}]++
	}
	// A call that names a duplicate applies to the kept token, so a record of either counts.
	getPerson := func(patient uint32) uint32 {
		if merge, found := analysis.merges[patient]; found {
			return merge.Kept
		}
		return patient
	}
	isCounted := map[Withdrawal]bool{} // a token that one file repeats is one patient of one call
	for _, withdrawal := range analysis.Withdrawals {
		if !isCounted[withdrawal] {
			missingCounts[access{accessWithdrawal, getPerson(withdrawal.Patient), true}]++
		}
		isCounted[withdrawal] = true
	}
	for _, read := range analysis.listBudgetReads() {
		if !read.isBatched() {
			missingCounts[access{accessStatement, getPerson(read.Patient), read.Unnamed}]++
		}
	}
	for _, record := range analysis.AccessRecords {
		if record.Actor == "" || record.TimeUnixMilli == 0 {
			report("a record of kind %s has the actor %q and the time %d", record.Kind, record.Actor, record.TimeUnixMilli)
		}
		if record.Kind == accessTransaction {
			transactionRecords[record.Key] = append(transactionRecords[record.Key], record)
			continue
		}
		for _, patient := range record.Patients {
			if record.Kind == accessWithdrawal || record.Kind == accessStatement {
				patient = getPerson(patient)
			}
			missingCounts[access{record.Kind, patient, strings.HasPrefix(record.Actor, "hospital/")}]--
		}
	}
	for missing, count := range missingCounts {
		if count > 0 {
			report("patient %d lacks %d records of kind %s", missing.patient, count, missing.kind)
		}
	}
	for _, transaction := range analysis.Transactions {
		key, records, admission := transaction.Key, transactionRecords[transaction.Key], transaction.getAdmission()
		switch {
		case len(records) == 0 && admission == nil:
		case len(records) != 1:
			report("%s has %d records, expected 1", key, len(records))
		case records[0].State != transaction.Final.State,
			!strings.HasPrefix(records[0].Actor, "hospital/"+formatHospitalName(transaction.Hospital)+"/"):
			report("%s is recorded as %s by %s", key, records[0].State, records[0].Actor)
		case admission != nil && !slices.Equal(records[0].Patients, admission.Admitted):
			report("%s is recorded with the patients %v, expected %v", key, records[0].Patients, admission.Admitted)
		case transaction.Final.isCharged() && !slices.Equal(records[0].Uncharged, transaction.Uncharged):
			report("%s is recorded with the uncharged %v, expected %v", key, records[0].Uncharged, transaction.Uncharged)
		}
	}
}

// checkAuditorOnly requires that no other role gets a patient's studies, the access log or the salts.
func checkAuditorOnly(analysis *analysis, report reporter) {
	for call, reason := range analysis.RestrictedCalls {
		if reason != pomonav1.ErrorReason_ERROR_REASON_PERMISSION_DENIED {
			report("%s returned %s, expected a denied permission", call, reason)
		}
	}
	for _, read := range analysis.BudgetReads {
		for study, roundCount := range read.RoundCounts {
			if read.Unnamed && (study != unnamedSource || roundCount > 0) {
				report("%+v shows a hospital a study or its rounds", read)
			}
		}
	}
}
