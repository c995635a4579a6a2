package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// runMeasuredTicks runs a scripted leader that measures its own latency, and whose followers report followerLatency.
func runMeasuredTicks(group *scriptedGroup, runTicks func(int64, ...time.Duration), tickCount int64, followerLatency time.Duration) {
	for range tickCount {
		group.tickCount++
		group.measureLatency()
		runTicks(1, group.handover.latency, followerLatency, followerLatency)
	}
}

func TestLeaderWithALowThroughputHandsOver(t *testing.T) {
	group, runTicks := newScriptedLeader(t)
	// The followers answer heartbeats at once, and never receive this entry.
	group.Propose(nil, func(Outcome) {})
	for range 4 * ticksPerSecond {
		if runMeasuredTicks(group, runTicks, 1, 0); len(group.listSent(2, raftpb.MsgTimeoutNow)) > 0 {
			return
		}
	}
	t.Errorf("no successor was told to campaign within 4 s, with counters %+v", group.counters)
}

func TestSuccessorOfASlowLeaderAbandonsNoCommand(t *testing.T) {
	group, runTicks := newScriptedLeader(t)
	runMeasuredTicks(group, runTicks, ticksPerSecond, minSlowSample)
	group.Propose(nil, func(Outcome) {})
	for range 60 * ticksPerSecond {
		if runMeasuredTicks(group, runTicks, 1, 0); len(group.listSent(2, raftpb.MsgTimeoutNow)) > 0 {
			t.Fatal("a follower that lacks the command was told to campaign")
		}
	}
}

func TestLeaderIsJudgedByItsCommandsWhateverDelaysThem(t *testing.T) {
	proposeCommand := func(group *scriptedGroup) { group.Propose(nil, func(Outcome) {}) }
	for name, testCase := range map[string]struct {
		startDelay      func(group *scriptedGroup)
		followerLatency time.Duration
		mustMove        bool
	}{
		"nothing":                    {func(*scriptedGroup) {}, 0, false},
		"checkpoint":                 {func(group *scriptedGroup) { group.countTask(QueueCheckpoint, func() {}) }, 0, false},
		"command":                    {proposeCommand, 0, true},
		"command and slow followers": {proposeCommand, 5 * time.Second, false},
		"query":                      {func(group *scriptedGroup) { group.applier.queries.startQuery() }, 0, true},
		"finished query":             {func(group *scriptedGroup) { group.ReadMachine(func(statestore.StateMachine) {}) }, 0, false},
		"checkpoint with backlog": {func(group *scriptedGroup) {
			group.countTask(QueueCheckpoint, func() {})
			group.checkpointer.isRunning, group.limits.CheckpointBytes = true, 0
		}, 0, true},
	} {
		group, runTicks := newScriptedLeader(t)
		runTicks(1, 0, 0, 0)
		testCase.startDelay(group)
		runMeasuredTicks(group, runTicks, 12*ticksPerSecond, testCase.followerLatency)
		if handoverCount := group.counters.SlowHandovers; handoverCount > 0 != testCase.mustMove {
			t.Errorf("%s: SlowHandovers is %d, with mustMove %t", name, handoverCount, testCase.mustMove)
		}
	}
}

// newScriptedFollower returns a follower of node 2 with an entry that is not committed.
func newScriptedFollower(t *testing.T) *scriptedGroup {
	group := newScriptedGroup(t)
	group.respond(nil, 2, 3, 2, 3)
	group.deliver(2, makeAppend(2, 1, &raftpb.Entry{Index: new(uint64(2)), Term: new(uint64(2))}))
	return group
}

func TestFollowerReportsAStallJustBelowTheLeadersThreshold(t *testing.T) {
	group := newScriptedFollower(t)
	for range minSlowSample / TickInterval {
		group.tickCount++
		group.measureLatency()
	}
	if expected := minSlowSample - TickInterval; group.handover.latency != expected {
		t.Errorf("latency is %v, expected %v", group.handover.latency, expected)
	}
}

func TestPenaltyOfASlowLeaderDoublesIfItRecurs(t *testing.T) {
	group := newScriptedGroup(t)
	for _, expectedTickCount := range []int64{penaltyTicks, 2 * penaltyTicks, 4 * penaltyTicks} {
		group.handover.latency = minSlowSample
		group.startPenalty()
		startTick := group.tickCount
		for ; group.handover.latency == minSlowSample; group.measureLatency() {
			group.tickCount++
		}
		if tickCount := group.tickCount - startTick; tickCount != expectedTickCount {
			t.Errorf("the penalty lasted %d ticks, expected %d", tickCount, expectedTickCount)
		}
	}
}
