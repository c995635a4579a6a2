package budget

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

func TestStatementIsExactAcrossFolds(t *testing.T) {
	shard := &testShard{t: t, store: statestore.MemoryStore{}}
	shard.open()
	shard.mustApply(makeEnroll("", &pomonav1.Policy{Id: 1, CapacityUnits: 1 << 60}, makeRange(blockSlotCount+2), nil))
	slots := []uint32{0, 1, segmentSlotCount - 1, segmentSlotCount, blockSlotCount - 1, blockSlotCount, blockSlotCount + 1}
	expected := map[uint32][]*pomonav1.StudySpend{}
	for _, slot := range slots {
		expected[slot] = []*pomonav1.StudySpend{{Study: "a"}, {Study: "b"}}
	}

	random := rand.New(rand.NewPCG(1, 2))
	for sequence := range uint64(10 * foldInterval) {
		// Index 2 is a direct transaction, which no study's spend includes.
		studyIndex, costUnits, isAborted := random.IntN(3), 1+random.Uint64N(1<<40), random.IntN(10) == 0
		var named, uncharged []uint32
		for _, slot := range slots {
			switch draw := random.IntN(4); {
			case draw == 0:
				continue
			case draw == 1:
				uncharged = append(uncharged, slot)
			case studyIndex < 2 && !isAborted:
				expected[slot][studyIndex].CommittedUnits += costUnits
				expected[slot][studyIndex].RoundCount++
			}
			named = append(named, slot)
		}
		reserve, decision := makeReserve(sequence, 1<<40, makeSet(named...)), makeCharge(sequence, costUnits, makeSet(uncharged...))
		reserve.GetReserve().Study = []string{"a", "b", ""}[studyIndex]
		if isAborted {
			decision = &statev1.ShardDecision{Sequence: sequence}
		}
		shard.mustApply(reserve)
		shard.mustApply(makeSettle(sequence, sequence, decision))
		if sequence%100 == 0 {
			shard.restart()
		}
	}

	for _, slot := range slots {
		if statement := shard.queryStatement(slot); !proto.Equal(statement, &pomonav1.Statement{Studies: expected[slot]}) {
			t.Errorf("slot %d has statement %v, expected %v", slot, statement, expected[slot])
		}
	}
	if statement := shard.queryStatement(2); len(statement.Studies) != 0 {
		t.Errorf("a patient who was never named has statement %v", statement)
	}
	recentCount := 0
	shard.store.Scan([]byte{recentChargePrefix}, []byte{recentChargePrefix + 1}, func(_, _ []byte) bool {
		recentCount++
		return true
	})
	if maxCount := 2 * 2 * foldInterval; recentCount >= maxCount {
		t.Errorf("two studies keep %d recent charges on two blocks, expected fewer than %d", recentCount, maxCount)
	}
}

func FuzzAddEncodedTotals(f *testing.F) {
	f.Add(appendTotals(nil, &[segmentSlotCount]studyTotal{3: {1 << 50, 2}, segmentSlotCount - 1: {1, 1}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var totals, decoded [segmentSlotCount]studyTotal
		if !addEncodedTotals(&totals, encoded) {
			return
		}
		for offset := range totals {
			totals[offset].roundCount |= 1
		}
		if !addEncodedTotals(&decoded, appendTotals(nil, &totals)) || decoded != totals {
			t.Error("the totals change when they are encoded and decoded")
		}
	})
}
