package decision

import (
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestQueuedSetOfLongRunContainersIsCompacted(t *testing.T) {
	// Each block is a run container of every other member, which takes 128 KiB.
	const blockCount = 16
	uncharged := patient.NewSet()
	uncharged.AddRange(0, blockCount*patient.BlockSlotCount)
	encoded := []byte{0x3b, 0x30, blockCount - 1, 0, 0xff, 0xff}
	for block := range byte(blockCount) {
		encoded = append(encoded, block, 0, 0xff, 0x7f)
	}
	encoded = append(encoded, make([]byte, 4*blockCount)...)
	for index := patient.Index(0); index < blockCount*patient.BlockSlotCount; index += 2 {
		if uncharged.Remove(index + 1); index%patient.BlockSlotCount == 0 {
			encoded = append(encoded, 0, 0x80)
		}
		encoded = append(encoded, byte(index), byte(index>>8), 0, 0)
	}
	testutil.Must(patient.ParsePackedSet(encoded))

	group := newTestGroup(t)
	group.queues[0].addDecision(&statev1.ShardDecision{Sequence: 7, CostUnits: []uint64{3}, UnchargedPatientSet: encoded})
	group.restart()
	sent := group.GetSettlement(0, 0).Decisions[0]
	if size, maxSize := len(sent.UnchargedPatientSet), blockCount*(8<<10+16); size > maxSize {
		t.Errorf("uncharged_patient_set has %d bytes, expected at most %d", size, maxSize)
	}
	if !testutil.Must(patient.DecodeSet(sent.UnchargedPatientSet)).Equals(uncharged) || sent.Sequence != 7 || !slices.Equal(sent.CostUnits, []uint64{3}) {
		t.Errorf("decision %d with cost_units %v differs from the queued one", sent.Sequence, sent.CostUnits)
	}
}

func TestShardIsBlockedWhileItConfirmsNothing(t *testing.T) {
	group := newTestGroup(t)
	versioned.WriteVersion(group.store, clusterversion.Third)
	checkBlockedAt := func(nowMs uint64, expected ...uint32) {
		t.Helper()
		group.mustApply(&statev1.AdvanceClock{NowMs: nowMs})
		if shards := group.query(&statev1.GetDecisionStatistics{}).Statistics.BlockedShards; !slices.Equal(shards, expected) {
			t.Errorf("blocked_shards is %v at %d ms, expected %v", shards, nowMs, expected)
		}
	}
	checkBlockedAt(maxStallDurationMs)
	for _, key := range []string{"first", "second"} {
		open, named := makeOpenTransaction(key)
		group.mustApply(open)
		group.mustApply(&statev1.Abort{Subject: named})
	}
	checkBlockedAt(2*maxStallDurationMs - 1)
	checkBlockedAt(2*maxStallDurationMs, 0, 1)
	group.mustApply(&statev1.ConfirmSettlement{Cursors: []*statev1.ShardCursor{{Shard: 0, Cursor: 1}}})
	checkBlockedAt(2*maxStallDurationMs+1, 1)
}

func TestTransactionOpensOnlyOnceEnoughQueuesHaveRoom(t *testing.T) {
	group := newGroupAtVersion(t, clusterversion.Third)
	group.queues[0].decisions = make([]*statev1.ShardDecision, MaxQueueLength)
	open, _ := makeOpenTransaction("both shards")
	open.MinShardCount = 2
	if result := group.openTransaction(open); result.Error.GetReason() != apierror.Unavailable {
		t.Errorf("with a full queue the result is %v, expected it to be unavailable", result)
	}
	partial, _ := makeOpenTransaction("one shard")
	partial.MinShardCount = 1
	if result := group.openTransaction(partial); !slices.Equal(result.Reservation.GetShards(), []uint32{1}) {
		t.Errorf("with min_shard_count 1 the result is %v, expected only shard 1", result)
	}
	group.queues[0].decisions = nil
	if result := group.openTransaction(open); !slices.Equal(result.Reservation.GetShards(), open.Shards) {
		t.Errorf("the retry's result is %v, expected shards %v", result, open.Shards)
	}
}
