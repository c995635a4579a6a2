package simulation

import (
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/testmachine"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// historyDuration is how long a scripted history may take, from stallStart on.
const historyDuration = 15 * time.Second

// historyWorkload injects the faults of its script, and proposes a command five times a second.
type historyWorkload struct {
	// script has the faults, whose delays count from stallStart.
	script     []scriptedFault
	isFinished bool
}

type scriptedFault struct {
	delay  time.Duration
	inject func(simulation *Simulation, remainingTime time.Duration)
}

func (workload *historyWorkload) Start(simulation *Simulation) {
	for _, fault := range workload.script {
		simulation.Schedule(stallStart+fault.delay, func() { fault.inject(simulation, simulation.config.FaultDuration-simulation.now) })
	}
	var propose func()
	propose = func() {
		if workload.isFinished = !simulation.HasFaults(); !workload.isFinished {
			simulation.Propose(0, []byte("key=value"), func([]byte, error) {})
			simulation.Schedule(200*time.Millisecond, propose)
		}
	}
	propose()
}

func (*historyWorkload) CheckCommand(uint32, []byte, []byte, statestore.StateMachine) error {
	return nil
}
func (workload *historyWorkload) IsFinished() bool { return workload.isFinished }

// runHistory takes faults that name the nodes 1 to voterCount, of which the first leads. It reports whether the group resumes.
func runHistory(voterCount int, script ...scriptedFault) (hasResumed bool) {
	stall := &Stall{VoterCount: voterCount, Delay: historyDuration}
	chooseLeader := scriptedFault{-stallStart, func(simulation *Simulation, _ time.Duration) {
		simulation.groups[0].preferredLeader = 1
		for _, running := range simulation.groups[0].listReplicas() {
			running.core.SetLeaderRankings([]uint64{1})
		}
	}}
	report := testutil.Must(Run(Config{
		Seed: 1, Groups: []statestore.OpenFunc{testmachine.Open}, Stall: stall, FaultDuration: stall.GetDuration(),
		Workload: &historyWorkload{script: append(script, chooseLeader)},
	}))
	return report.Counters["stall/resumed"] > 0
}

func expectStall(t *testing.T, voterCount int, script ...scriptedFault) {
	testutil.ExpectFailure(t, !runHistory(voterCount, script...), "a majority runs and commits nothing for %v", resumeTimeout)
}

func requireResumption(t *testing.T, voterCount int, script ...scriptedFault) {
	if !runHistory(voterCount, script...) {
		t.Errorf("a majority runs and commits nothing for %v", resumeTimeout)
	}
}

// This test shows an open bug, and is expected to fail: an absent voter cannot replace a present one.
func TestFourOfFiveNodesResumeAfterTwoWereAbsent(t *testing.T) {
	expectStall(t, 5,
		scriptedFault{0, func(simulation *Simulation, _ time.Duration) {
			simulation.outages.minSilence = time.Minute
			simulation.isolateNodes([]uint64{4, 5}, 5*time.Second)
		}},
		scriptedFault{4 * time.Second, func(simulation *Simulation, remainingTime time.Duration) { simulation.getNode(1).crash(remainingTime) }})
}

func TestAbsentNodesAreReadmittedAcrossACutLink(t *testing.T) {
	requireResumption(t, 5,
		scriptedFault{0, func(simulation *Simulation, _ time.Duration) {
			simulation.getNode(3).crash(5 * time.Second)
			simulation.getNode(4).crash(5 * time.Second)
		}},
		scriptedFault{4 * time.Second, func(simulation *Simulation, _ time.Duration) { simulation.cutLinks([]uint64{1, 2}, []uint64{3, 4}) }},
		scriptedFault{10 * time.Second, func(simulation *Simulation, remainingTime time.Duration) { simulation.getNode(2).crash(remainingTime) }})
}

func TestRestartedNodesRecoverAcrossACutLink(t *testing.T) {
	requireResumption(t, 5,
		scriptedFault{0, func(simulation *Simulation, _ time.Duration) {
			simulation.cutLinks([]uint64{1, 2}, []uint64{3, 4})
			simulation.getNode(3).crash(0)
			simulation.getNode(4).crash(0)
		}},
		scriptedFault{10 * time.Second, func(simulation *Simulation, _ time.Duration) { simulation.getNode(2).crash(0) }})
}

// The cut makes nodes 1 and 2 the witnesses of node 5, so the stop of node 2 voids that notice. Its own stays usable.
func TestFourOfFiveNodesResumeIfAWitnessStopsSecond(t *testing.T) {
	requireResumption(t, 5,
		scriptedFault{0, func(simulation *Simulation, remainingTime time.Duration) {
			for _, nodeID := range []uint64{3, 4} {
				simulation.network.cutEnds[link{5, nodeID}] = simulation.now + time.Second
			}
			simulation.getNode(5).stopCleanly(remainingTime)
		}},
		scriptedFault{4 * time.Second, func(simulation *Simulation, _ time.Duration) { simulation.getNode(2).stopCleanly(7 * time.Second) }},
		scriptedFault{8 * time.Second, func(simulation *Simulation, _ time.Duration) {
			for _, nodeID := range []uint64{1, 3, 4} {
				simulation.getNode(nodeID).stopCleanly(2 * time.Second)
			}
		}})
}

// This test shows an open bug, and is expected to fail: the notice of the first stop ends with its witness, the leader.
func TestTwoOfThreeNodesResumeAfterCleanStopsInAnyOrder(t *testing.T) {
	expectStall(t, 3,
		scriptedFault{0, func(simulation *Simulation, remainingTime time.Duration) {
			simulation.getNode(3).stopCleanly(remainingTime)
		}},
		scriptedFault{8 * time.Second, func(simulation *Simulation, _ time.Duration) { simulation.getNode(2).stopCleanly(4 * time.Second) }},
		scriptedFault{10 * time.Second, func(simulation *Simulation, _ time.Duration) { simulation.getNode(1).stopCleanly(time.Second) }})
}

// This test shows an open bug, and is expected to fail: no witness outlasts a stop of all nodes.
func TestMajorityResumesAfterACleanStopOfAllNodes(t *testing.T) {
	stopAllNodes := func(isLastNodeRestarted bool) scriptedFault {
		return scriptedFault{0, func(simulation *Simulation, remainingTime time.Duration) {
			const downtime = 4 * time.Second
			if isLastNodeRestarted {
				remainingTime = downtime
			}
			simulation.getNode(1).stopCleanly(downtime)
			simulation.getNode(2).stopCleanly(downtime)
			simulation.getNode(3).stopCleanly(remainingTime)
		}}
	}
	requireResumption(t, 3, stopAllNodes(true))
	expectStall(t, 3, stopAllNodes(false))
}
