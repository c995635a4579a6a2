package decision

import (
	"fmt"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
	"google.golang.org/protobuf/proto"
)

func (group *testGroup) takeBackup() *testGroup {
	group.Flush()
	copied := &testGroup{t: group.t, store: group.store.Clone(), lastBlobID: 1000}
	copied.restart()
	return copied
}

// restoreFrom appends the log of recorded, and skips 3 rounds. receipts are the transactions of the nodes' key logs.
func (group *testGroup) restoreFrom(t *testing.T, recorded *testGroup, receipts ...*statev1.OpenTransaction) {
	restorer := NewRestorer(group.Group)
	for _, open := range receipts {
		restorer.ReserveTransactionKey(open.Id, open.RequestDigest, open.WallTimeUnixMs)
	}
	for position := range recorded.historyLength {
		testutil.Must(restorer.AppendRecord(recorded.decodeRecord(recorded.readRecord(position))))
	}
	boundRounds := func(*pomonav1.Study) (uint64, []uint64, error) { return 3, []uint64{30, 60}, nil }
	testutil.RequireNoError(t, restorer.Finish("id", make([]byte, SaltKeySize), boundRounds))
	group.restart()
}

func TestRestoreFromEveryStageOfARoundToEveryLaterOne(t *testing.T) {
	lost := newStudyGroup(t, 100)
	stages := []*testGroup{lost.takeBackup()}
	for requestID := range uint64(2) {
		commit := lost.reserveAttempt(makeOpenAttempt(1, 1+requestID))
		stages = append(stages, lost.takeBackup())
		attempt := lost.mustApply(commit).Outcome.GetAttempt()
		stages = append(stages, lost.takeBackup())
		lost.mustApply(lost.makeRelease(attempt))
		stages = append(stages, lost.takeBackup())
	}
	for backupStage, backup := range stages {
		for offset, recorded := range stages[backupStage:] {
			t.Run(fmt.Sprintf("%d to %d", backupStage, backupStage+offset), func(t *testing.T) {
				group, chargedCount := backup.takeBackup(), uint64(backupStage+offset+1)/3
				group.t = t
				group.restoreFrom(t, recorded)
				study, expectedUnits := group.getTestStudy(), []uint64{10 * (chargedCount + 3), 20 * (chargedCount + 3)}
				if study.CurrentRound != chargedCount+4 || !slices.Equal(study.SpentUnits, expectedUnits) {
					t.Errorf("study is %v, expected %d recorded rounds and 3 skipped ones", study, chargedCount)
				}
				statistics := group.getStatistics().Statistics
				if statistics.UndecidedCount+statistics.UnsettledDecisionCount > 0 || len(statistics.Aggregators) > 0 {
					t.Errorf("statistics are %v, expected nothing in progress", statistics)
				}
				group.mustApply(&statev1.SetStudyState{Study: testStudy, State: studyRunning})
				group.mustApply(makeRenewal(2, 0))
				group.mustApply(group.makeRelease(group.commitRound(2)))
				if settle := group.GetSettlement(0, 0); settle.FirstPosition != 0 || len(settle.Decisions) != 1 {
					t.Errorf("settlement is %v, expected only the new round, at position 0", settle)
				}
			})
		}
	}
}

func TestRestoreReservesTheNameOfALostStudy(t *testing.T) {
	group, lost := newTestGroup(t), newStudyGroup(t, 100)
	attempt := lost.commitRound(1)
	group.restoreFrom(t, lost)
	group.expectState(MakeAttemptSubject(attempt), stateFailed)
	creation := &statev1.CreateStudy{Name: testStudy, RoundCount: 1, RetainedVersionCount: 1}
	group.expectRejection(creation, apierror.Conflict, "a restore lost")
}

func TestRestoreRestrictsOnlyWhatTheLostLedgerRestricted(t *testing.T) {
	lost := newStudyGroup(t, 100)
	group := lost.takeBackup()
	lost.mustApply(lost.makeRelease(lost.commitRound(1)))
	lost.mustApply(&statev1.SetSaltKey{Key: make([]byte, SaltKeySize)})
	lost.mustApply(lost.makeRelease(lost.commitRound(1)))
	group.restoreFrom(t, lost)
	if count, expected := group.salt.RestrictedCount, lost.salt.RestrictedCount; count != expected || expected == 0 {
		t.Errorf("restricted_count is %d, expected %d", count, expected)
	}
}

// A group without a record at version 1 gets no separator with its key. Its salted records then differ from unsalted ones only
// in the values of hashes, so the restore must restrict both.
func TestRestoreOfAnEmptyFirstVersionGroupRestrictsRecordsThatMayBeUnsalted(t *testing.T) {
	var maskedLogs [2][]*pomonav1.AuditRecord
	for index, isSalted := range []bool{false, true} {
		lost := newStudyGroup(t, 100)
		versioned.WriteVersion(lost.store, clusterversion.First)
		group := lost.takeBackup()
		if isSalted {
			versioned.WriteVersion(lost.store, clusterversion.First+1)
			lost.mustApply(&statev1.SetSaltKey{Key: make([]byte, SaltKeySize)})
		}
		lost.mustApply(lost.makeRelease(lost.commitRound(1)))
		for position := range lost.historyLength {
			record := lost.decodeRecord(lost.readRecord(position))
			for _, hash := range [][]byte{record.PreviousSha256, record.RequestDigest, record.CommitDigest, record.Outcome.ChargesSha256} {
				clear(hash)
			}
			maskedLogs[index] = append(maskedLogs[index], record)
		}
		if group.restoreFrom(t, lost); group.salt.RestrictedCount != lost.historyLength+1 {
			t.Errorf("with isSalted %t, restricted_count is %d, expected the %d lost records and a separator",
				isSalted, group.salt.RestrictedCount, lost.historyLength)
		}
		if auditorsPage := group.query(&pomonav1.ListAuditRecordsRequest{}).AuditRecords; len(auditorsPage.Records) != int(group.historyLength) {
			t.Errorf("an auditor reads %d records, expected all %d", len(auditorsPage.Records), group.historyLength)
		}
	}
	if !slices.EqualFunc(maskedLogs[0], maskedLogs[1], func(first, second *pomonav1.AuditRecord) bool { return proto.Equal(first, second) }) {
		t.Errorf("without their hashes, the logs are %v and %v, expected no difference that a restore could use", maskedLogs[0], maskedLogs[1])
	}
}
