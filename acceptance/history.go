package main

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// windowRecordCount is low enough for the ledger to seal its history during the faults. The nodes keep every record until
// the first loss under load, which lowers window_min_age_s, because the analysts repeat keys of any age.
const windowRecordCount = 4096

// SealedHistory is the history as it reads at the very end, when the nodes have dropped most of it.
type SealedHistory struct {
	DroppedCount  uint64
	AuditLogs     [][]AuditEntry
	AccessRecords []AccessRecord
	// Outcomes has a sample of the transactions, by key.
	Outcomes map[string]Outcome
}

func (run *run) readSealedHistory(ctx context.Context) error {
	history := &run.record.SealedHistory
	if err := waitUntil(ctx, func(ctx context.Context) error {
		status, err := run.getStatus(ctx)
		var recordCount uint64
		history.DroppedCount = 0
		for _, node := range status.GetNodes() {
			for _, group := range node.Archive.GetHistory().GetGroups() {
				recordCount, history.DroppedCount = recordCount+group.RecordCount, history.DroppedCount+group.DroppedCount
			}
		}
		if err == nil && recordCount-history.DroppedCount > 2*windowRecordCount {
			return fmt.Errorf("the nodes have dropped %d of %d records", history.DroppedCount, recordCount)
		}
		return err
	}); err != nil {
		return err
	}
	history.Outcomes = map[string]Outcome{}
	for sample := range slices.Chunk(run.record.Transactions, 40) {
		transaction := sample[0]
		response, err := run.hospitals[transaction.Hospital].GetTransaction(ctx, &pomonav1.GetTransactionRequest{Key: transaction.Key})
		run.recordError(err)
		history.Outcomes[transaction.Key] = convertOutcome(response.GetTransaction())
	}
	var auditErr, accessErr error
	history.AuditLogs, auditErr = run.readAuditLogs(ctx)
	history.AccessRecords, accessErr = run.readAccessLog(ctx)
	return errors.Join(auditErr, accessErr, run.cluster.runCommand(ctx, "backup", "verify", "--config", run.cluster.getPath("ledger-1.toml")))
}

// checkSealedHistory requires that sealing, dropping and restores change no record that was read before them.
func checkSealedHistory(analysis *analysis, report reporter) {
	history := analysis.SealedHistory
	if history.AuditLogs == nil {
		return // checkProgress reports why it was not read
	}
	for group, entries := range analysis.AuditLogs {
		if sealed := history.AuditLogs[group]; len(sealed) < len(entries) || !slices.Equal(sealed[:len(entries)], entries) {
			report("the audit log of group %d no longer starts with its %d earlier records", group, len(entries))
		}
	}
	counts := map[string]int{}
	for _, record := range history.AccessRecords {
		counts[fmt.Sprint(record)]++
	}
	for _, record := range analysis.AccessRecords {
		if counts[fmt.Sprint(record)]--; counts[fmt.Sprint(record)] < 0 {
			report("the access record %.300s is lost or changed", fmt.Sprint(record))
		}
	}
	for _, transaction := range analysis.Transactions {
		if outcome, found := history.Outcomes[transaction.Key]; found && !reflect.DeepEqual(outcome, transaction.Final) {
			report("%s was %+v, and reads as %+v", transaction.Key, transaction.Final, outcome)
		}
	}
}
