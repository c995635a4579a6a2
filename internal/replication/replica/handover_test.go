package replica

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestHandoverBackoffDoublesFromTheThirdLeaderChange(t *testing.T) {
	group := newScriptedGroup(t)
	for index, expectedFactor := range []int64{1, 1, 2, 4, 8, 8} {
		group.handover.noteLeaderChange()
		group.tickHandover()
		if factor := group.handover.applyBackoff(1); factor != expectedFactor {
			t.Errorf("factor is %d after %d changes, expected %d", factor, index+1, expectedFactor)
		}
	}
	for range maxBackoffShift * leaderChangeTicks {
		group.tickHandover()
	}
	if factor := group.handover.applyBackoff(1); factor != 1 {
		t.Errorf("factor is %d after %d ticks without a change, expected 1", factor, maxBackoffShift*leaderChangeTicks)
	}
}

// newScriptedLeader returns a leader, and a function that ticks it while it and its followers have latencies.
func newScriptedLeader(t *testing.T) (*scriptedGroup, func(tickCount int64, latencies ...time.Duration)) {
	group := newScriptedGroup(t)
	group.respond(nil, 2, 3)
	group.respond(nil, 2, 3)
	deliverFrom := func(nodeID uint64, messageType raftpb.MessageType) {
		group.deliver(nodeID, &raftpb.Message{Type: messageType.Enum(), Term: new(group.hardState.Term), Index: new(uint64(2))})
	}
	deliverFrom(2, raftpb.MsgTimeoutNow)
	deliverFrom(2, raftpb.MsgVoteResp)
	return group, func(tickCount int64, latencies ...time.Duration) {
		for range tickCount {
			for _, nodeID := range []uint64{2, 3} {
				deliverFrom(nodeID, raftpb.MsgAppResp)
				deliverFrom(nodeID, raftpb.MsgHeartbeatResp)
				group.getPeer(nodeID).appliedIndex, group.getPeer(nodeID).latency = 2, latencies[nodeID-1]
			}
			group.handover.latency = latencies[0]
			group.tickHandover()
		}
	}
}

func TestLeaderStaysWhileAllDisksStallInTurn(t *testing.T) {
	group, runTicks := newScriptedLeader(t)
	for range 5 {
		runTicks(2*ticksPerSecond, 0, time.Second, 0)
		runTicks(2*ticksPerSecond, 0, 0, time.Second)
		runTicks(2*ticksPerSecond, time.Second, 0, 0)
	}
	if group.counters.SlowHandovers != 0 {
		t.Fatalf("SlowHandovers is %d while all disks are equally slow, expected 0", group.counters.SlowHandovers)
	}
	if runTicks(2*peakDecayTicks, time.Second, 0, 0); group.counters.SlowHandovers != 1 {
		t.Errorf("SlowHandovers is %d once only the leader is slow, expected 1", group.counters.SlowHandovers)
	}
}

func TestSlowLeaderHandsOverAfterFollowerPartition(t *testing.T) {
	group, runTicks := newScriptedLeader(t)
	// A follower's first latency after a partition is the partition's duration.
	runTicks(1, 0, 75*time.Second, 0)
	runTicks(ticksPerSecond, 0, 0, 0)
	if runTicks(4*ticksPerSecond, 400*time.Millisecond, 0, 0); group.counters.SlowHandovers != 1 {
		t.Errorf("SlowHandovers is %d after 4 s with a slow leader, expected 1", group.counters.SlowHandovers)
	}
}

func TestRankingSelectsAmongEquallyFastSuccessors(t *testing.T) {
	group, runTicks := newScriptedLeader(t)
	group.SetLeaderRankings([]uint64{1, 3, 2})
	for latency, expectedID := range map[time.Duration]uint64{2 * time.Millisecond: 3, slowLatency: 2} {
		runTicks(1, 0, time.Millisecond, latency)
		if successorID := group.findSuccessor().nodeID; successorID != expectedID {
			t.Errorf("successor is node %d with node 3 at %v, expected node %d", successorID, latency, expectedID)
		}
	}
}

func TestBacklogRefusesNoUrgentCommand(t *testing.T) {
	group, _ := newScriptedLeader(t)
	group.limits.PendingBytes = 1
	var errs []error
	recordError := func(outcome Outcome) { errs = append(errs, outcome.Err) }
	group.Propose(nil, recordError)
	if group.ProposeUrgently(nil, recordError); len(errs) != 0 {
		t.Errorf("errors are %v, expected both commands to be pending", errs)
	}
	if group.Propose(nil, recordError); !errors.Is(errors.Join(errs...), ErrOverloaded) {
		t.Errorf("errors are %v, expected ErrOverloaded", errs)
	}
}

func TestSpreadLevelOfAnyVoterSelectsTheRanking(t *testing.T) {
	group, runTicks := newScriptedLeader(t)
	group.SetLeaderRankings([]uint64{1, 2, 3}, []uint64{3, 1, 2})
	for _, expectedCount := range []uint64{0, 1} {
		group.spreadLevels = map[uint64]int{2: 2 * int(expectedCount)}
		group.tickSpreadLevel()
		if runTicks(2*preferredTicks, 0, 0, 0); group.counters.PreferredHandovers != expectedCount {
			t.Errorf("PreferredHandovers is %d with levels %v, expected %d", group.counters.PreferredHandovers, group.spreadLevels, expectedCount)
		}
	}
}

func TestLeaderWaitsUntilItsPreferredSuccessorsNodeHasCaughtUp(t *testing.T) {
	group, runTicks := newScriptedLeader(t)
	group.SetLeaderRankings([]uint64{3, 1, 2})
	group.catchingUpIDs = []uint64{3}
	for _, expectedCount := range []uint64{0, 1} {
		if runTicks(2*preferredTicks, 0, 0, 0); group.counters.PreferredHandovers != expectedCount {
			t.Errorf("PreferredHandovers is %d while nodes %v catch up, expected %d",
				group.counters.PreferredHandovers, group.catchingUpIDs, expectedCount)
		}
		group.catchingUpIDs = nil
	}
}

func TestVoterWithFarMoreStealTimeRanksLast(t *testing.T) {
	for _, testCase := range []struct {
		ranking       []uint64
		stealPercents map[uint64]int
		expectedID    uint64
	}{
		{[]uint64{1, 3, 2}, map[uint64]int{1: 46, 2: 10, 3: 30}, 3},
		{[]uint64{1, 3, 2}, map[uint64]int{1: 45, 2: 10, 3: 30}, 0},
		{[]uint64{1, 3, 2}, map[uint64]int{1: 60, 2: 0, 3: 60}, 0},
		{[]uint64{3, 1, 2}, map[uint64]int{1: 30, 2: 30, 3: 39}, 0},
		{[]uint64{3, 1, 2}, map[uint64]int{1: 30, 2: 30, 3: 38}, 3},
	} {
		group, runTicks := newScriptedLeader(t)
		group.SetLeaderRankings(testCase.ranking)
		group.stealPercents = testCase.stealPercents
		runTicks(preferredTicks+ticksPerSecond, 0, 0, 0)
		if successorID := group.node.BasicStatus().LeadTransferee; successorID != testCase.expectedID {
			t.Errorf("%+v: node 1 hands over to node %d", testCase, successorID)
		}
	}
}

func TestLeadershipMovesOnlyFromAnImpairedNodeToASubstitute(t *testing.T) {
	for _, testCase := range []struct {
		ranking, impairedIDs, substituteIDs []uint64
		stealPercents                       map[uint64]int
		ownLatency, voterLatency            time.Duration
		expectedID                          uint64
	}{
		{[]uint64{1, 3, 2}, []uint64{1}, []uint64{2, 3}, nil, 0, 0, 3},
		{[]uint64{1, 3, 2}, []uint64{1}, []uint64{2}, nil, 0, time.Second, 2},
		{[]uint64{1, 3, 2}, []uint64{1}, nil, nil, 0, 0, 0},
		{[]uint64{3, 1, 2}, []uint64{1, 2, 3}, nil, nil, 0, 0, 0},
		{[]uint64{3, 1, 2}, []uint64{3}, nil, nil, 0, 0, 0},
		{[]uint64{1, 3, 2}, []uint64{1, 3}, []uint64{2}, map[uint64]int{2: 60}, 0, 0, 2},
		{[]uint64{1, 3, 2}, []uint64{2, 3}, nil, map[uint64]int{1: 60}, 0, 0, 0},
		{[]uint64{1, 3, 2}, []uint64{2, 3}, nil, nil, time.Second, 0, 0},
	} {
		group, runTicks := newScriptedLeader(t)
		group.SetLeaderRankings(testCase.ranking)
		group.impairedIDs, group.substituteIDs, group.stealPercents = testCase.impairedIDs, testCase.substituteIDs, testCase.stealPercents
		runTicks(preferredTicks+ticksPerSecond, testCase.ownLatency, testCase.voterLatency, testCase.voterLatency)
		if successorID := group.node.BasicStatus().LeadTransferee; successorID != testCase.expectedID || group.counters.SlowHandovers > 0 {
			t.Errorf("%+v: node 1 hands over to node %d, and has counters %+v", testCase, successorID, group.counters)
		}
	}
}

func TestLeaderHandsOverSoonerAfterTheSpreadLevelRises(t *testing.T) {
	for _, isRise := range []bool{false, true} {
		group, runTicks := newScriptedLeader(t)
		if group.SetLeaderRankings([]uint64{3, 1, 2}); isRise {
			group.spreadLevels = map[uint64]int{1: 1}
		}
		group.tickSpreadLevel()
		if runTicks(2*slowTicks, 0, 0, 0); group.isHandingOver() != isRise {
			t.Errorf("isHandingOver is %t after %d ticks, expected %t", !isRise, 2*slowTicks, isRise)
		}
	}
}
