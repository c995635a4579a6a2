package decision

import (
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

func makePresumedOpen(key string, sequence uint64) (*statev1.OpenTransaction, *statev1.Subject) {
	open, named := makeOpenTransaction(key)
	open.Actor = "dave"
	open.Presumption = &statev1.Presumption{Sequence: sequence, Patients: []*statev1.ShardPatients{
		{PatientSet: makeSet(1, 2)}, {Shard: 1, PatientSet: makeSet(patient.MakeIndex(1, 0))},
	}}
	return open, named
}

func newGrantingGroup(t *testing.T) *testGroup {
	group := newTestGroup(t)
	group.mustApply(&statev1.GrantSequences{SequenceCount: 8, ShardCount: 2})
	return group
}

func TestPresumptionCommitsOnlyOnceConfirmed(t *testing.T) {
	group := newGrantingGroup(t)
	open, named := makePresumedOpen("key", 3)
	group.mustApply(open)
	group.expectRejection(&statev1.Commit{Subject: named}, apierror.Stale, "no reservation")
	commit := &statev1.Commit{Subject: named, Report: &statev1.PresumptionReport{Sequence: 4, Confirmed: true}}
	group.expectRejection(commit, apierror.Stale, "no reservation")
	commit.Report.Sequence = 3
	if outcome := group.mustApply(commit).Outcome; outcome.NamedCount != 3 || outcome.ChargedCount != 3 {
		t.Errorf("outcome is %v, expected named_count and charged_count 3", outcome)
	}
}

func TestOnlyARetractionLeavesAPresumedShardOut(t *testing.T) {
	group := newGrantingGroup(t)
	open, named := makePresumedOpen("key", 3)
	group.mustApply(open)
	admit := makeAdmit(named)
	admit.AnsweredShards = []uint32{0}
	group.expectRejection(admit, apierror.Unavailable, "only [0] answered")
	admit.Report = &statev1.PresumptionReport{Sequence: 3}
	group.mustApply(admit)
	if outcome := group.mustApply(&statev1.Commit{Subject: named}).Outcome; outcome.ChargedCount != 2 {
		t.Errorf("outcome is %v, expected charged_count 2", outcome)
	}
}

func TestAccessLogHasThePatientsOfAnUnconfirmedPresumption(t *testing.T) {
	group := newGrantingGroup(t)
	open, _ := makePresumedOpen("key", 3)
	group.mustApply(open)
	for _, expected := range []string{"key,dave,open,,3", "key,dave,expired,,3"} {
		if lines, _ := group.describeAccessLog(); !slices.Equal(lines, []string{expected}) {
			t.Errorf("access log is %q, expected %q", lines, expected)
		}
		group.mustApply(&statev1.AdvanceClock{NowMs: open.TimeoutMs})
	}
}

func TestGrantExpiryAbortsOnlyUnopenedSequences(t *testing.T) {
	group := newGrantingGroup(t)
	open, _ := makePresumedOpen("first", 0)
	open.TimeoutMs = MaxTransactionTimeoutMs
	group.mustApply(open)
	const undecided, decided = statev1.HoldState_HOLD_STATE_UNDECIDED, statev1.HoldState_HOLD_STATE_DECIDED
	for offsetMs, expected := range []statev1.HoldState{undecided, decided} {
		group.mustApply(&statev1.AdvanceClock{NowMs: GrantDurationMs - 1 + uint64(offsetMs)})
		resolutions := group.query(&statev1.ResolveHolds{Sequences: []uint64{0, 1}}).Resolutions
		if resolutions[0].State != undecided || resolutions[1].State != expected {
			t.Errorf("resolutions at %d ms are %v, expected %v and %v", group.nowMs, resolutions, undecided, expected)
		}
		if resolutions[0].Unopened || resolutions[1].Unopened != (expected == undecided) {
			t.Errorf("resolutions at %d ms are %v, expected unopened only for sequence 1, until it is decided", group.nowMs, resolutions)
		}
	}
	late, _ := makePresumedOpen("late", 1)
	if result := group.mustApply(late); result.OpenedAsPresumed || result.Reservation.Sequence != 8 {
		t.Errorf("an opening after the expiry gave %v, expected the new sequence 8", result)
	}
}

func TestInvalidGrantsAndPresumptionsAreRejected(t *testing.T) {
	group := newGrantingGroup(t)
	for _, count := range []uint32{0, 7, MaxGrantedCount + 8} {
		group.expectRejection(&statev1.GrantSequences{SequenceCount: count}, apierror.InvalidArgument, "sequence_count")
	}
	open, _ := makePresumedOpen("key", 0)
	open.Presumption.Patients[1].PatientSet = makeSet(1)
	group.expectRejection(open, apierror.InvalidArgument, "other shards")
	open.Shards = []uint32{0}
	group.expectRejection(open, apierror.InvalidArgument, "one patient set for each")
}
