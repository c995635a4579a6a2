package decision

import (
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

func newFourthVersionGroup(t *testing.T) *testGroup {
	group := newTestGroup(t)
	versioned.WriteVersion(group.store, clusterversion.Fourth)
	return group
}

func makeGrantedOpen(key string, sequence uint64) (*statev1.OpenTransaction, *statev1.Subject) {
	open, named := makeOpenTransaction(key)
	open.Granted = &statev1.GrantedOpening{Sequence: sequence, Admit: makeAdmit(nil)}
	return open, named
}

// listReleases returns the sequence numbers of the queued decisions that charge nothing on shard.
func (group *testGroup) listReleases(shard uint32) (sequences []uint64) {
	for _, decision := range group.GetSettlement(shard, 0).GetDecisions() {
		if len(decision.CostUnits) == 0 {
			sequences = append(sequences, decision.Sequence)
		}
	}
	return sequences
}

func TestGrantedOpeningFixesTheAdmittedSetOnce(t *testing.T) {
	group := newFourthVersionGroup(t)
	group.mustApply(&statev1.GrantSequences{SequenceCount: 8, ShardCount: 2})
	open, named := makeGrantedOpen("key", 3)
	retry, _ := makeGrantedOpen("key", 4)
	retry.Granted.Admit.Admitted[0].PatientSet = makeSet(1)
	for _, command := range []*statev1.OpenTransaction{open, open, retry, retry} {
		if result := group.mustApply(command); result.Outcome.State != stateReserved || result.Outcome.AdmittedCount != 2 ||
			result.Reservation.Sequence != 3 {
			t.Errorf("{%v} gave {%v}, expected 2 patients reserved under sequence 3", command, result)
		}
	}
	group.mustApply(&statev1.Commit{Subject: named})
	// Shard 1 is not in the admitted set.
	if first, second := group.listReleases(0), group.listReleases(1); !slices.Equal(first, []uint64{4}) || !slices.Equal(second, []uint64{4, 3}) {
		t.Errorf("the shards release %v and %v, expected [4] and [4 3]", first, second)
	}
}

func TestRejectedGrantedOpeningReleasesItsHolds(t *testing.T) {
	group := newFourthVersionGroup(t)
	group.mustApply(&statev1.GrantSequences{SequenceCount: 8, ShardCount: 2})
	group.mustApply(&statev1.RequirePolicies{Version: 1})
	open, named := makeGrantedOpen("key", 3)
	if result := group.apply(open); !IsOutdatedPolicies(apierror.FromDetail(result.Error)) || !slices.Equal(group.listReleases(1), []uint64{3}) {
		t.Errorf("result is {%v} and shard 1 releases %v, expected outdated policies and [3]", result, group.listReleases(1))
	}
	// The holds of that number are gone, so the answers of a repeated command must not count.
	open.PolicyVersion = 1
	if result := group.mustApply(open); result.Reservation.Sequence != 8 || len(result.Reservation.Admitted) > 0 {
		t.Errorf("result is {%v}, expected the new sequence 8 and no admitted patient", result)
	}
	group.expectState(named, stateOpen)
}

func TestClockStepsOnlyToStartOrEndATimeout(t *testing.T) {
	const idleMs = 1_000_000
	group := newFourthVersionGroup(t)
	expectNeed := func(nowMs uint64, expected bool) {
		t.Helper()
		if group.NeedsStep(nowMs) != expected {
			t.Errorf("NeedsStep(%d) at %d ms is not %v", nowMs, group.nowMs, expected)
		}
	}
	expectNeed(idleMs, false)
	group.mustApply(&statev1.GrantSequences{SequenceCount: 8, ShardCount: 1})
	expectNeed(idleMs, true)
	group.mustApply(&statev1.AdvanceClock{NowMs: idleMs})
	expectNeed(idleMs+GrantDurationMs-1, false)
	expectNeed(idleMs+GrantDurationMs, true)
	group.mustApply(&statev1.AdvanceClock{NowMs: idleMs + GrantDurationMs})
	expectNeed(idleMs+GrantDurationMs+1, true)
	group.mustApply(&statev1.ConfirmSettlement{Cursors: []*statev1.ShardCursor{{Cursor: 1}}})
	expectNeed(2*idleMs, false)

	open, named := makeOpenTransaction("key")
	group.mustApply(open)
	group.mustApply(&statev1.Abort{Subject: named})
	group.mustApply(&statev1.AdvanceClock{NowMs: 2 * idleMs})
	if blocked := group.query(&statev1.GetDecisionStatistics{}).Statistics.BlockedShards; len(blocked) > 0 {
		t.Errorf("shards %v are blocked after the first step since an idle period, expected none", blocked)
	}
}
