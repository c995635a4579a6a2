package budget

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// convertToDelta replaces the set of a Reserve command by its delta from an earlier answer.
func convertToDelta(command *statev1.ShardCommand, base *statev1.ShardResult) {
	reserve := command.GetReserve()
	named := patient.OpenPackedSet(reserve.PatientSet)
	reserve.PatientSetDelta = patient.EncodeDelta(patient.OpenPackedSet(base.GetAdmittedPatientSet()), named)
	reserve.StoresDelta, reserve.PatientSet, reserve.BaseSha256 = true, nil, base.GetAdmittedSha256()
}

func makeRoundReserve(
	study string, sequence, costUnits uint64, base *statev1.ShardResult, slots ...uint32,
) *statev1.ShardCommand {
	command := makeReserve(sequence, costUnits, makeSet(slots...))
	command.GetReserve().Study = study
	convertToDelta(command, base)
	return command
}

func (shard *testShard) queryStudySpends(slot uint32, studies []*statev1.ChargingStudyRecord) *statev1.ShardResult {
	query := &statev1.GetStudySpends{PatientIndex: patient.MakeIndex(testShardID, slot), Studies: studies}
	return shard.answerQuery(&statev1.ShardQuery{Operation: &statev1.ShardQuery_GetStudySpends{GetStudySpends: query}})
}

func (shard *testShard) queryStatement(slot uint32) *pomonav1.Statement {
	query := &statev1.GetBalance{TokenDigest: makeDigests([]int{int(slot)}), IncludeStatement: true}
	balance := shard.getBalance(query).Balance
	statement := balance.Statement
	for len(balance.UnreadStudies) > 0 {
		balance = shard.queryStudySpends(slot, balance.UnreadStudies).Balance
		statement.Studies = append(statement.Studies, balance.Statement.Studies...)
	}
	return statement
}

// newWideShard has patientCount patients who never run out of allowance.
func newWideShard(t *testing.T, patientCount int) *testShard {
	shard := &testShard{t: t, store: statestore.MemoryStore{}}
	shard.open()
	shard.mustApply(makeEnroll("", &pomonav1.Policy{Id: 1, CapacityUnits: 1 << 60}, makeRange(patientCount), nil))
	return shard
}

// Rounds overlap, abort, and follow rounds of cluster version 1. One replica restarts often, and the other never.
func TestChargeLogIsExactAndIndependentOfCheckpoints(t *testing.T) {
	const patientCount = blockSlotCount + 50
	shard, restarted := newWideShard(t, patientCount), newWideShard(t, patientCount)
	applyToBoth := func(command *statev1.ShardCommand) *statev1.ShardResult {
		result := shard.mustApply(command)
		if other := restarted.mustApply(command); !proto.Equal(result, other) {
			t.Fatalf("the restarted replica answers %v, expected %v", other, result)
		}
		return result
	}
	var slots []uint32
	for offset := range uint32(12) {
		slots = append(slots, offset, segmentSlotCount-6+offset, blockSlotCount-9+offset)
	}
	studies, random := []string{"a", "b"}, rand.New(rand.NewPCG(1, 2))
	expected, isNamed := make([][2]studyTotal, len(slots)), make([][2]bool, len(slots))
	var bases [2]*statev1.ShardResult
	var pending []*statev1.ShardDecision
	for sequence := range uint64(6 * pageFoldInterval) {
		studyIndex, costUnits, isAborted := random.IntN(2), 1+random.Uint64N(1<<40), random.IntN(10) == 0
		var named, uncharged []uint32
		for position, slot := range slots {
			isNamed[position][studyIndex] = isNamed[position][studyIndex] != (random.IntN(5) == 0)
			if !isNamed[position][studyIndex] {
				continue
			}
			if named = append(named, slot); random.IntN(4) == 0 {
				uncharged = append(uncharged, slot)
			} else if total := &expected[position][studyIndex]; !isAborted {
				*total = studyTotal{total.units + costUnits, total.roundCount + 1}
			}
		}
		reserve := makeReserve(sequence, 1<<40, makeSet(named...))
		if reserve.GetReserve().Study = studies[studyIndex]; sequence >= 10 {
			convertToDelta(reserve, bases[studyIndex])
		}
		result := applyToBoth(reserve)
		if result.BaseMissing {
			result = applyToBoth(makeRoundReserve(studies[studyIndex], sequence, 1<<40, nil, named...))
		}
		if sequence >= 10 {
			bases[studyIndex] = result
		}
		if pending = append(pending, makeCharge(sequence, costUnits, makeSet(uncharged...))); isAborted {
			pending[len(pending)-1] = &statev1.ShardDecision{Sequence: sequence}
		}
		for len(pending) > 0 && (random.IntN(3) > 0 || sequence == 6*pageFoldInterval-1) {
			if random.IntN(20) == 0 {
				restarted.restart()
			}
			other := random.IntN(len(pending))
			pending[0], pending[other] = pending[other], pending[0]
			applyToBoth(makeSettle(sequence+1-uint64(len(pending)), 0, pending[0]))
			pending = pending[1:]
		}
	}

	for position, slot := range slots {
		var actual [2]studyTotal
		for index, spend := range shard.queryStatement(slot).Studies {
			actual[index] = studyTotal{spend.CommittedUnits, spend.RoundCount}
		}
		if actual != expected[position] {
			t.Errorf("slot %d has the totals %v, expected %v", slot, actual, expected[position])
		}
	}
	shard.Flush()
	restarted.Flush()
	if !maps.EqualFunc(shard.store, restarted.store, bytes.Equal) {
		t.Error("the stores of the two replicas differ")
	}
	keyCounts := map[byte]int{}
	for key := range shard.store {
		keyCounts[key[0]]++
	}
	if keyCounts[recentChargePrefix] > 0 || keyCounts[roundChargePrefix] > 2*pageLength ||
		keyCounts[chargePagePrefix] > 2*2*pageFoldInterval/pageLength {
		t.Errorf("the key counts by prefix are %v, more than one fold interval of 2 studies on 2 blocks", keyCounts)
	}
}

func TestDeltaChecksEveryMemberAgain(t *testing.T) {
	shard := newTestShard(t, 4)
	first := shard.mustApply(makeRoundReserve("a", 0, 40, nil, 0, 1, 2, 3))
	shard.mustApply(makeSettle(0, 0, makeCharge(0, 40, nil)))
	shard.mustApply(makeWithdrawal("north", 1))
	shard.mustApply(makeReserve(1, 30, makeSet(2)))
	shard.restart()
	second := shard.mustApply(makeRoundReserve("a", 2, 40, first, 0, 1, 2, 3))
	if !bytes.Equal(second.AdmittedPatientSet, makeSet(0, 3)) {
		t.Errorf("the result is %v, expected slots 0 and 3", second)
	}
	shard.expectRemaining(20, 60, 30, 20)
}

func TestDeltaWithAnUnknownBaseChangesNothing(t *testing.T) {
	shard := newTestShard(t, 2)
	aborted := shard.mustApply(makeRoundReserve("a", 0, 40, nil, 0, 1))
	shard.mustApply(makeSettle(0, 0, &statev1.ShardDecision{}))
	if result := shard.mustApply(makeRoundReserve("a", 1, 40, aborted, 0, 1)); !result.BaseMissing {
		t.Errorf("the result is %v, expected base_missing", result)
	}
	shard.expectRemaining(100, 100)
	shard.mustApply(makeRoundReserve("a", 1, 40, nil, 0, 1))
	shard.expectRemaining(60, 60)
}

func TestContinuedStatementExcludesLaterRounds(t *testing.T) {
	shard := newWideShard(t, 1)
	var earlier [][]*statev1.ChargingStudyRecord
	answeredCount := 0
	for sequence := range uint64(2 * pageFoldInterval) {
		shard.mustApply(makeRoundReserve("a", sequence, 7, nil, 0))
		shard.mustApply(makeSettle(sequence, 0, makeCharge(sequence, 7, nil)))
		earlier = append(earlier, []*statev1.ChargingStudyRecord{proto.CloneOf(shard.studies.Get("a"))})
		for _, studies := range earlier[max(0, len(earlier)-2*pageLength):] {
			result, roundCount := shard.queryStudySpends(0, studies), studies[0].DeltaRoundCount
			if result.Error.GetReason() == apierror.Unavailable {
				continue
			}
			answeredCount++
			if spend := result.Balance.Statement.Studies[0]; spend.CommittedUnits != 7*roundCount {
				t.Fatalf("after %d rounds, the spend as of round %d is %v", sequence+1, roundCount, spend)
			}
		}
	}
	if minCount := len(earlier) * pageLength; answeredCount < minCount {
		t.Errorf("%d queries were answered, expected at least %d", answeredCount, minCount)
	}
}

func TestStudyHistogramCountsTheLatestChargedRound(t *testing.T) {
	shard := newTestShard(t, 8)
	shard.mustApply(makeRoundReserve("a", 0, 10, nil, 0, 1, 2, 3, 4))
	shard.mustApply(makeRoundReserve("a", 1, 10, nil, 1, 2, 3, 4, 5))
	shard.mustApply(makeSettle(0, 0, makeCharge(0, 10, nil), makeCharge(1, 10, makeSet(1))))
	result := shard.getAllowanceHistogram(&pomonav1.GetAllowanceHistogramRequest{Study: "a"})
	if counts := result.AllowanceHistograms.Histograms[0].PatientCounts; counts[80] != 3 || counts[90] != 1 {
		t.Errorf("patient_counts is %v, expected 3 patients with 80 units and 1 with 90", counts)
	}
}
