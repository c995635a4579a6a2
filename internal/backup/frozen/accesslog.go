package frozen

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// transactionKey has the time, because an earlier restore may have let a key be used twice.
type transactionKey struct {
	hospital, key  string
	openTimeUnixMs int64
}

// accessLog is what a restore uses of auditors' copies of the access log.
type accessLog struct {
	chargedByTransaction map[transactionKey]*patient.Set
	// recordsByTransaction has only the transactions that may be undecided in the backup.
	recordsByTransaction map[transactionKey]*statev1.TransactionAccessRecord
	withdrawn, enrolled  *patient.Set
	// The next three fields omit what is older than the backup.
	parties            map[string]bool
	withdrawalsByParty map[string]*loggedWithdrawals
	merges             []loggedMerge
	backupTime         time.Time
}

type loggedWithdrawals struct {
	firstTime time.Time
	patients  *patient.Set
	// hasUnenrolledToken is set by a record without patients.
	hasUnenrolledToken bool
}

// loggedMerge has indexes of one person.
type loggedMerge struct {
	time    time.Time
	indexes []patient.Index
}

// maxTransactionAge bounds the memory of chargedByTransaction. An omitted transaction is charged to every patient.
const maxTransactionAge = time.Hour

func readAccessLogs(paths []string, backupTime time.Time) (*accessLog, error) {
	log := &accessLog{
		chargedByTransaction: map[transactionKey]*patient.Set{}, withdrawn: patient.NewSet(), enrolled: patient.NewSet(),
		recordsByTransaction: map[transactionKey]*statev1.TransactionAccessRecord{},
		parties:              map[string]bool{}, withdrawalsByParty: map[string]*loggedWithdrawals{}, backupTime: backupTime,
	}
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

func (log *accessLog) addRecords(reader io.Reader) error {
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

func (log *accessLog) addRecord(line audit.AccessLine) error {
	recordTime, err := time.Parse(time.RFC3339, line.Time)
	if err != nil || line.Actor == "" {
		return err
	}
	actor, err := identity.ParsePrincipal(line.Actor)
	if err != nil {
		return err
	}
	// A call that starts just before the backup may take effect after it.
	party, isRecent := cmp.Or(actor.Hospital, receipt.OperatorParty), recordTime.After(log.backupTime.Add(-clockMargin))
	if isRecent {
		log.parties[party] = true
	}
	switch {
	case line.Kind == "enrollment":
		log.enrolled.AddMany(line.PatientIndexes)
	case line.Kind == "merge" && isRecent:
		log.merges = append(log.merges, loggedMerge{recordTime, line.PatientIndexes})
	case line.Kind == "withdrawal":
		if log.withdrawn.AddMany(line.PatientIndexes); isRecent {
			logged := cmp.Or(log.withdrawalsByParty[party], &loggedWithdrawals{firstTime: recordTime, patients: patient.NewSet()})
			logged.patients.AddMany(line.PatientIndexes)
			isInGap := recordTime.After(log.backupTime)
			logged.hasUnenrolledToken = logged.hasUnenrolledToken || len(line.PatientIndexes) == 0 && isInGap
			log.withdrawalsByParty[party] = logged
		}
	case line.Kind == "direct_transaction" && line.State == "committed" &&
		recordTime.After(log.backupTime.Add(-maxTransactionAge)):
		key := transactionKey{actor.Hospital, line.Key, recordTime.UnixMilli()}
		charged, uncharged := patient.NewSet(line.PatientIndexes...), patient.NewSet(line.UnchargedPatientIndexes...)
		endTime, err := time.Parse(time.RFC3339, line.EndTime)
		if err == nil && endTime.After(log.backupTime.Add(-clockMargin)) && recordTime.Before(log.backupTime.Add(maxTransactionAge)) {
			log.recordsByTransaction[key] = &statev1.TransactionAccessRecord{
				Actor: line.Actor, AdmittedPatientSet: patient.EncodeSet(charged), UnchargedPatientSet: patient.EncodeSet(uncharged),
				EndActor: line.EndActor, EndTimeUnixMs: endTime.UnixMilli(), Sampled: line.IsSampled,
			}
		}
		charged.AndNot(uncharged)
		log.chargedByTransaction[key] = charged
	}
	return nil
}

func makeTransactionKey(outcome *pomonav1.Outcome) transactionKey {
	id := outcome.GetTransaction()
	return transactionKey{id.GetHospital(), id.GetKey(), outcome.OpenTimeUnixMs}
}

// findAccessRecord returns nil unless findChargedPatients accepts the record.
func (log *accessLog) findAccessRecord(outcome *pomonav1.Outcome) *statev1.TransactionAccessRecord {
	if log.findChargedPatients(outcome) == nil {
		return nil
	}
	return log.recordsByTransaction[makeTransactionKey(outcome)]
}

// findChargedPatients returns nil unless the access log names as many patients as the signed outcome counts.
func (log *accessLog) findChargedPatients(outcome *pomonav1.Outcome) *patient.Set {
	charged := log.chargedByTransaction[makeTransactionKey(outcome)]
	if outcome.GetTransaction() == nil || charged == nil || charged.GetCardinality() != outcome.ChargedCount {
		return nil
	}
	return charged
}
