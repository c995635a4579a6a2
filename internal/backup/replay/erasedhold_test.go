package replay_test

import (
	"crypto/sha256"
	"errors"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// dropRecords seals the whole history, and drops its access records or its audit records, whether or not the shards have settled them.
func (ledger *testLedger) dropRecords(dropsAccessRecords bool) {
	page := ledger.queryDecisions(&statev1.ReadHistory{EndPosition: 100, EndSequence: 100}).HistoryPage
	ledger.decide(&statev1.SealHistory{
		Root: &statev1.HistoryObject{Level: 1, Sha256: make([]byte, sha256.Size), EndPosition: page.RecordCount, EndSequence: page.FloorSequence},
	})
	lastHash := sha256.Sum256(page.Records[len(page.Records)-1])
	drop := &statev1.DropHistory{EndPosition: page.RecordCount, LastSha256: lastHash[:], AccessSha256: decision.HashAccessRecords(nil, nil)}
	if dropsAccessRecords {
		drop = &statev1.DropHistory{EndSequence: page.FloorSequence, AccessSha256: decision.HashAccessRecords(page.Sequences, page.AccessRecords)}
	}
	ledger.decide(drop)
}

func TestReplayListsOnlyAHoldThatWasErased(t *testing.T) {
	const costUnits = capacityUnits / 4
	for _, dropsAccessRecords := range []bool{false, true} {
		lost := newLedger(t)
		listErasedHolds := func(lengths cut) []error {
			return testutil.Must(replay.Replay(t.Context(), cutSource{lost, lengths}, layout, 1)).ListErasedHolds()
		}
		// A shard releases a hold when another has the same digest of a key.
		createHold := func(shard uint32, sequence uint64) *statev1.ShardPatients {
			return &statev1.ShardPatients{Shard: shard, PatientSet: lost.applyToShard(shard, &statev1.Reserve{
				Id: &statev1.HoldID{Sequence: sequence}, CostUnits: []uint64{costUnits}, TransactionDigest: make([]byte, budget.TransactionDigestSize),
				PatientSet: patient.EncodeSet(patient.NewSet(patient.MakeIndex(shard, 0))),
			}).AdmittedPatientSet}
		}
		beforeOpening, direct := lost.getCut(), lost.openTransaction(costUnits)
		sequence := direct.reservation.Sequence
		lost.decide(&statev1.Admit{Subject: direct.subject, Admitted: []*statev1.ShardPatients{createHold(0, sequence), createHold(1, sequence)}, Final: true})
		lost.commitTransaction(direct, costUnits)
		committed := lost.getCut()
		lost.dropRecords(dropsAccessRecords)
		dropped := lost.getCut()
		lost.settleHolds(0)
		createHold(1, sequence+1)

		for name, lengths := range map[string]cut{
			"a shard's log ends before the hold": committed.replaceEnd(shardIDs[1], beforeOpening),
			"and the record is dropped since":    dropped.replaceEnd(shardIDs[1], beforeOpening),
			"both shards have the hold":          dropped,
			"a settlement is not confirmed":      dropped.replaceEnd(shardIDs[0], lost.getCut()),
		} {
			if erased := listErasedHolds(lengths); len(erased) > 0 {
				t.Errorf("%s: the erased holds are %v, expected none", name, erased)
			}
		}
		erased := listErasedHolds(lost.getCut())
		if testutil.RequireErrorText(t, errors.Join(erased...), "of decision group 0 on shard 1"); len(erased) != 1 {
			t.Errorf("the erased holds are %v, expected one", erased)
		}
		testutil.RequireErrorText(t, erased[0], "add 0.25 to --unrecorded-share")
	}
}
