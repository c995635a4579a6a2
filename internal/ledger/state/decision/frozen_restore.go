package decision

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

// This file is frozen. Only package backup/frozen calls it, to restore a backup of version 2 or 3.

// GetHistoryLength returns the number of records in the group's audit log.
func (group *Group) GetHistoryLength() uint64 { return group.historyLength }

// Restorer turns a backup of a decision group into the first state of a restored one. It runs offline, before any
// replica exists. The caller must:
//
//  1. call [Restorer.AppendRecord] with each record of any verified copies of the group's audit log;
//  2. call [Restorer.Finish];
//  3. flush the group.
type Restorer struct {
	// FindAccessRecord, if set, returns what a copy of the access log shows of a committed transaction, or nil.
	FindAccessRecord func(*pomonav1.Outcome) *statev1.TransactionAccessRecord

	group *Group
	// unreleasedByStudy has the appended commits of rounds whose ends have not been appended.
	unreleasedByStudy map[string]*pomonav1.AuditRecord
	lostStudies       []string
	// lostTransactions have the arguments of ReserveTransactionKey.
	lostTransactions []*pomonav1.AuditRecord
	// subjectKeysByRedacted has the undecided transactions whose keys the audit log may redact.
	subjectKeysByRedacted map[string]string
	// separatorPositions are those of the appended separators.
	separatorPositions []uint64
	// startsSalted is set if the backup has no record, and is of a version that sets the salt key before the first.
	startsSalted bool
}

// NewRestorer returns a restorer that modifies group.
func NewRestorer(group *Group) *Restorer {
	return &Restorer{
		group: group, unreleasedByStudy: map[string]*pomonav1.AuditRecord{}, subjectKeysByRedacted: group.mapRedactedSubjects(),
		startsSalted: group.historyLength == 0 && versioned.HasEntered(group.store, clusterversion.First+1),
	}
}

// AppendRecord continues the audit log with a record of the lost ledger, so that the log still extends every copy and
// the record's subject keeps its outcome. isNew is false if the log already has it.
func (restorer *Restorer) AppendRecord(record *pomonav1.AuditRecord) (isNew bool, err error) {
	group, outcome := restorer.group, record.Outcome
	switch {
	case record.Position < group.historyLength:
		return false, nil
	case record.Position > group.historyLength:
		return false, fmt.Errorf("the copy lacks records %d to %d of decision group %d: use an auditor's copy",
			group.historyLength, record.Position-1, group.id)
	case !bytes.Equal(record.PreviousSha256, group.historyHeadSHA256):
		return false, group.newDivergenceError(record.Position - 1)
	case restorerecord.IsMarker(outcome):
		// The log does not have what that restore charged.
		return false, fmt.Errorf("the ledger was restored after the backup: start from backup %s or a later one",
			outcome.Detail)
	}
	group.appendHistory(record)
	subjectKey := makeSubjectKey(outcome)
	if undecided := group.transactions.Get(cmp.Or(restorer.subjectKeysByRedacted[subjectKey], subjectKey)); undecided != nil {
		restorer.recordAccess(undecided, outcome)
		group.removeTransaction(undecided)
	}
	if outcome.GetAttempt() != nil {
		restorer.replayAttempt(record)
	}
	if outcome.GetSubject() == nil && outcome.GetReason() == separatorReason {
		restorer.separatorPositions = append(restorer.separatorPositions, record.Position)
	}
	if restorerecord.IsStop(outcome) {
		restorer.StopStudy(outcome.Detail)
	}
	return true, nil
}

// recordAccess follows the audit record of a transaction that was undecided in the backup. Without a copy of its access
// record, no patient is listed as uncharged, and only the outcome's charged_count shows whether any was.
func (restorer *Restorer) recordAccess(undecided *statev1.TransactionRecord, outcome *pomonav1.Outcome) {
	group := restorer.group
	if restorer.FindAccessRecord != nil {
		if record := restorer.FindAccessRecord(outcome); record != nil {
			record.HistoryPosition, record.Sampled = group.historyLength-1, record.Sampled || undecided.Sampled
			group.storeAccessRecord(undecided.Reservation.Sequence, record)
			return
		}
	}
	group.recordAccess(undecided, nil, &statev1.Commit{})
}

// CheckHead returns an error unless the group's log starts with the log that head describes.
func (restorer *Restorer) CheckHead(head *pomonav1.AuditHead) error {
	group, count := restorer.group, head.RecordCount
	if count > group.historyLength || count > 0 && !bytes.Equal(group.hashRecord(count-1), head.LastSha256) {
		return group.newDivergenceError(count - 1)
	}
	return nil
}

func (group *Group) newDivergenceError(position uint64) error {
	return fmt.Errorf("record %d of decision group %d differs from that of the backup or another copy", position, group.id)
}

// replayAttempt advances a study as the lost ledger did, except that it gains no model.
func (restorer *Restorer) replayAttempt(record *pomonav1.AuditRecord) {
	group, attempt, state := restorer.group, record.Outcome.GetAttempt(), record.Outcome.State
	if state == stateCommitted {
		restorer.unreleasedByStudy[attempt.Study] = record
	} else if IsCharged(state) {
		delete(restorer.unreleasedByStudy, attempt.Study)
	}
	study := group.studies.Get(attempt.Study)
	switch {
	case study == nil:
		return
	case state == stateCommitted:
		study.SpentUnits = accounting.AddUnitLists(study.SpentUnits, record.Outcome.CostUnits)
	case IsCharged(state):
		group.advanceToRound(study, attempt.Round+1)
	case record.Outcome.Reason == evaluation.SkipReason:
		recordSkippedEvaluation(study)
		group.advanceToRound(study, attempt.Round+1)
	default:
		study.LatestAttempt = attempt.Attempt
	}
	group.saveStudy(study)
}

// failRound ends a round whose commit has this audit record.
func (restorer *Restorer) failRound(commit *pomonav1.AuditRecord) {
	failure := proto.CloneOf(commit)
	failure.Outcome.State, failure.Outcome.Reason = stateFailed, lostSumReason
	restorer.group.appendRoundEnd(failure)
	restorer.replayAttempt(failure)
}

// BoundRoundsFunc returns the most rounds of study, from its current one, that the lost ledger can have charged without
// a record, and their total cost by policy ID.
type BoundRoundsFunc func(study *pomonav1.Study) (roundCount uint64, costUnits []uint64, err error)

// Finish ends all that was in progress, skips the round numbers that may have been used, pauses the studies, and
// empties the queues of decisions, for which the shards charge their holds. saltKey has [SaltKeySize] random bytes.
func (restorer *Restorer) Finish(restoreID string, saltKey []byte, boundRounds BoundRoundsFunc) error {
	group := restorer.group
	restorer.restoreSalt(saltKey)
	group.endUndecided()
	for _, name := range slices.Sorted(maps.Keys(restorer.unreleasedByStudy)) {
		restorer.failRound(restorer.unreleasedByStudy[name])
	}
	for _, study := range group.studies.SelectAll() {
		if err := restorer.skipRounds(study, boundRounds); err != nil {
			return fmt.Errorf("study %q: %w", study.Definition.Name, err)
		}
		// No record shows whether the study was paused after the backup.
		if study.State == studyRunning {
			group.changeStudyState(study, studyPaused, restorerecord.MarkerReason)
		}
	}
	for _, name := range restorer.lostStudies {
		group.appendHistory(&pomonav1.AuditRecord{Outcome: restorerecord.NewLostStudy(name)})
	}
	group.resetQueues()
	restorer.endLostTransactions()
	group.appendHistory(&pomonav1.AuditRecord{Outcome: restorerecord.NewMarker(restoreID)})
	return nil
}

// ReserveTransactionKey makes [Restorer.Finish] end a transaction that the lost ledger reserved, unless the group has its
// record. Its retry is then stale, as is that of one which was undecided in the backup.
func (restorer *Restorer) ReserveTransactionKey(id *pomonav1.TransactionID, requestDigest []byte, openTimeUnixMs int64) {
	restorer.lostTransactions = append(restorer.lostTransactions, &pomonav1.AuditRecord{RequestDigest: requestDigest, Outcome: &pomonav1.Outcome{
		Subject: &pomonav1.Outcome_Transaction{Transaction: id}, OpenTimeUnixMs: openTimeUnixMs,
		State: stateExpired, Reason: restorerecord.UnknownOutcomeReason,
	}})
}

// endLostTransactions looks up the keys, and then the redacted keys, in order, so that each pass reads the backup sequentially.
func (restorer *Restorer) endLostTransactions() {
	group := restorer.group
	selectUnrecorded := func(records []*pomonav1.AuditRecord) (unrecorded []*pomonav1.AuditRecord) {
		recordsByIndexKey := map[string]*pomonav1.AuditRecord{}
		for _, record := range records {
			recordsByIndexKey[string(makeSubjectIndexKey(record.Outcome))] = record
		}
		for _, indexKey := range slices.Sorted(maps.Keys(recordsByIndexKey)) {
			if _, found := group.store.Get([]byte(indexKey)); !found {
				unrecorded = append(unrecorded, recordsByIndexKey[indexKey])
			}
		}
		return unrecorded
	}
	records := selectUnrecorded(restorer.lostTransactions)
	for _, record := range records {
		// The backup may be of version 2, but only version 3 records keys.
		if redacted := group.makeRedactedID(record.Outcome); redacted != nil {
			record.Outcome.Subject = &pomonav1.Outcome_Transaction{Transaction: redacted}
		}
	}
	for _, record := range selectUnrecorded(records) {
		group.appendHistory(group.saltDigests(record))
	}
}

// restoreSalt restricts the records that the lost ledger restricted. saltKey replaces a key that the backup lacks.
func (restorer *Restorer) restoreSalt(saltKey []byte) {
	group, separators := restorer.group, restorer.separatorPositions
	switch {
	case group.salt != nil:
	case len(separators) > 0:
		group.salt = &statev1.SaltRecord{Key: saltKey, UnsaltedCount: separators[0]}
	case restorer.startsSalted:
		group.salt = &statev1.SaltRecord{Key: saltKey}
	default:
		group.setSaltKey(&statev1.SetSaltKey{Key: saltKey})
	}
	if len(separators) > 0 {
		group.salt.RestrictedCount = separators[len(separators)-1] + 1
	}
}

// ReserveStudyName keeps a new study from taking the name, and with it the charges, of one that only the shards' backups
// have. It follows the last [Restorer.AppendRecord], and takes each name once.
func (restorer *Restorer) ReserveStudyName(name string) {
	if group := restorer.group; group.studies.Get(name) == nil && !group.hasAttemptHistory(name) {
		restorer.lostStudies = append(restorer.lostStudies, name)
	}
}

// StopStudy repeats a stop, if the group has the study. For a stop that is not in the audit log it follows
// [Restorer.Finish], because the study may have run until then.
func (restorer *Restorer) StopStudy(name string) {
	if study := restorer.group.studies.Get(name); study != nil && (study.State == studyRunning || study.State == studyPaused) {
		restorer.group.changeStudyState(study, studyStopped, "")
	}
}

// skipRounds keeps a version number from naming two models, and the study within the approved number of rounds.
func (restorer *Restorer) skipRounds(study *statev1.StudyRecord, boundRounds BoundRoundsFunc) error {
	group := restorer.group
	if study.CommittedRound != nil {
		restorer.failRound(group.findHistory(MakeAttemptSubject(getLatestAttemptID(study))))
	}
	// A paused study may have been resumed.
	if study.State == studyStopped || study.State == studyComplete {
		return nil
	}
	roundCount, costUnits, err := boundRounds(group.describeStudies(study).Studies[0])
	if err != nil || roundCount == 0 {
		return err
	}
	lastRound := study.CurrentRound + roundCount - 1
	skip := restorerecord.NewRoundSkip(study.Definition.Name, lastRound, costUnits)
	group.appendHistory(&pomonav1.AuditRecord{Outcome: skip})
	study.SpentUnits = accounting.AddUnitLists(study.SpentUnits, costUnits)
	group.advanceToRound(study, lastRound+1)
	return nil
}
