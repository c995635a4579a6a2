package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// Evidence is the records of the gap that hospitals, auditors and the operator have kept outside the ledger.
type Evidence struct {
	// AuditLogPaths are outputs of "pomona audit export", and AccessLogPaths of "pomona audit access --json".
	AuditLogPaths, AccessLogPaths []string
	// Every hospital and the operator must be in one of ReceiptDirectories, or in PartiesWithoutReceipts.
	ReceiptDirectories, PartiesWithoutReceipts []string
	// WithdrawnDigests are further withdrawals, from hospitals' own records of consent.
	WithdrawnDigests []patient.Digest
}

// readReceipts returns all receipts, oldest first. It fails if a party is not accounted for.
func (evidence Evidence) readReceipts(manifest *identity.Manifest) ([]receipt.Receipt, error) {
	var receipts []receipt.Receipt
	coveredParties := slices.Clone(evidence.PartiesWithoutReceipts)
	for _, directory := range evidence.ReceiptDirectories {
		parties, found, err := receipt.ReadDirectory(directory, manifest.DeploymentID.String())
		if err != nil {
			return nil, fmt.Errorf("read receipts: %w", err)
		}
		coveredParties, receipts = append(coveredParties, parties...), append(receipts, found...)
	}
	missingParties := []string{receipt.OperatorParty}
	for _, hospital := range manifest.Hospitals {
		missingParties = append(missingParties, hospital.Name)
	}
	missingParties = slices.DeleteFunc(missingParties, func(party string) bool {
		return slices.Contains(coveredParties, party)
	})
	if len(missingParties) > 0 {
		return nil, fmt.Errorf("withdrawals could be undone, because the receipts of %s are missing: "+
			"add them with --receipts, or name the parties that confirm they have none with --no-receipts-from",
			strings.Join(missingParties, ","))
	}
	slices.SortStableFunc(receipts, func(a, b receipt.Receipt) int { return a.Time.Compare(b.Time) })
	return receipts, nil
}

// auditTail is the part of one decision group's log, in one verified copy, that follows the backup.
type auditTail struct {
	path    string
	head    *pomonav1.AuditHead
	records []*pomonav1.AuditRecord
}

// readAuditTails verifies a copy of the audit log, and returns each group's records after its first recordCounts.
func readAuditTails(path string, manifest *identity.Manifest, recordCounts []uint64) (tails []auditTail, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	verifier := audit.NewVerifier(manifest)
	err = audit.ReadLog(file, func(line *pomonav1.AuditLine) error {
		if err := verifier.VerifyLine(line); err != nil {
			return err
		}
		if head := line.GetHead(); head != nil {
			if int(head.DecisionGroupCount) != len(recordCounts) || len(tails) == len(recordCounts) {
				return fmt.Errorf("decision_group_count is %d, expected %d", head.DecisionGroupCount, len(recordCounts))
			}
			tails = append(tails, auditTail{path: path, head: head})
		} else if group := len(tails) - 1; line.GetRecord().Position >= recordCounts[group] {
			tails[group].records = append(tails[group].records, line.GetRecord())
		}
		return nil
	})
	if _, finishErr := verifier.Finish(); cmp.Or(err, finishErr) != nil {
		return nil, fmt.Errorf("%s: %w", path, cmp.Or(err, finishErr))
	}
	return tails, nil
}

// transactionKey has the time, because an earlier restore may have let a key be used twice.
type transactionKey struct {
	hospital, key  string
	openTimeUnixMs int64
}

// accessLog is what a restore uses of auditors' copies of the access log.
type accessLog struct {
	chargedByTransaction map[transactionKey]*patient.Set
	withdrawn, enrolled  *patient.Set
	// minOpenTime bounds the memory of chargedByTransaction. An omitted transaction is charged to every patient.
	minOpenTime time.Time
}

func readAccessLogs(paths []string, backupTime time.Time) (accessLog, error) {
	log := accessLog{map[transactionKey]*patient.Set{}, patient.NewSet(), patient.NewSet(), backupTime.Add(-time.Hour)}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return log, err
		}
		if err := errors.Join(log.addRecords(file), file.Close()); err != nil {
			return log, fmt.Errorf("%s: %w", path, err)
		}
	}
	return log, nil
}

func (log accessLog) addRecords(reader io.Reader) error {
	decoder := json.NewDecoder(reader)
	for recordNumber := 1; ; recordNumber++ {
		var line audit.AccessLine
		err := decoder.Decode(&line)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = log.addRecord(line)
		}
		if err != nil {
			return fmt.Errorf("record %d is not from 'pomona audit access --json': %w", recordNumber, err)
		}
	}
}

func (log accessLog) addRecord(line audit.AccessLine) error {
	openTime, err := time.Parse(time.RFC3339, line.Time)
	switch {
	case err != nil:
		return err
	case line.Kind == "enrollment":
		log.enrolled.AddMany(line.PatientIndexes)
	case line.Kind == "withdrawal":
		log.withdrawn.AddMany(line.PatientIndexes)
	case line.Kind == "direct_transaction" && line.State == "committed" && line.Actor != "" &&
		openTime.After(log.minOpenTime):
		actor, err := identity.ParsePrincipal(line.Actor)
		if err != nil {
			return err
		}
		charged := patient.NewSet(line.PatientIndexes...)
		charged.AndNot(patient.NewSet(line.UnchargedPatientIndexes...))
		log.chargedByTransaction[transactionKey{actor.Hospital, line.Key, openTime.UnixMilli()}] = charged
	}
	return nil
}

// findChargedPatients returns nil unless the access log names as many patients as the signed outcome counts.
func (log accessLog) findChargedPatients(outcome *pomonav1.Outcome) *patient.Set {
	id := outcome.GetTransaction()
	charged := log.chargedByTransaction[transactionKey{id.GetHospital(), id.GetKey(), outcome.OpenTimeUnixMs}]
	if id == nil || charged == nil || charged.GetCardinality() != outcome.ChargedCount {
		return nil
	}
	return charged
}
