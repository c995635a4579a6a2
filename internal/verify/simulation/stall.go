package simulation

import (
	"fmt"
	"slices"
	"time"
)

const (
	// stallStart is when the first nodes go down, and stallRestartDelay how long the others take to restart.
	stallStart        = 6 * time.Second
	stallRestartDelay = 1500 * time.Millisecond
	// resumeTimeout is how long the groups may take to commit again after that restart.
	resumeTimeout = 10 * time.Second
)

// Stall is a history in which some voters go down until the faults stop, and others then restart.
type Stall struct {
	VoterCount, DownCount, RestartCount int
	// Delay separates the two events.
	Delay time.Duration
	// LostDiskCount of the restarted nodes get an old or empty disk. The nodes that stay up have then been cut
	// off before the first event, so that they lack the last commands.
	LostDiskCount int
	// StalledDiskCount of the nodes that stay up complete no sync from before the first event. They still answer messages.
	StalledDiskCount int
	// DestroysNode makes the first of the restarted nodes never return. The operator excuses it when the others start, and replaces it after the faults.
	DestroysNode bool
	// HandsOver makes the first nodes stop cleanly, and every leader then hand over, as it does before its own clean stop.
	HandsOver bool
	// CutsLinks separates two minorities at the first event. The remaining voter reaches both, so every replica must recover.
	CutsLinks bool
	// IsSilent makes the nodes that are down refuse no connection.
	IsSilent                          bool
	IsClean, IsReboot, HasBootRecords bool
	// MustResume fails the run unless every group commits a command within resumeTimeout.
	MustResume bool
}

// GetResumeDeadline returns the time by which MustResume requires a commit in every group.
func (stall *Stall) GetResumeDeadline() time.Duration {
	return stallStart + stall.Delay + stallRestartDelay + resumeTimeout
}

// GetDuration returns the least FaultDuration of a run.
func (stall *Stall) GetDuration() time.Duration { return stall.GetResumeDeadline() + time.Second }

func (simulation *Simulation) startStall() {
	stall := simulation.config.Stall
	simulation.network = networkState{cutEnds: map[link]time.Duration{}}
	nodeIDs := simulation.groups[0].drawVoters()
	downIDs, restartedIDs := nodeIDs[:stall.DownCount], nodeIDs[stall.DownCount:][:stall.RestartCount]
	for _, nodeID := range restartedIDs[:stall.LostDiskCount] {
		for _, copyTime := range []time.Duration{stallStart / 3, simulation.DrawDuration(0, stallStart+stall.Delay)} {
			simulation.Schedule(copyTime, simulation.getNode(nodeID).copyDisk)
		}
	}
	if stall.LostDiskCount > 0 {
		simulation.Schedule(stallStart/2, func() { simulation.isolateNodes(nodeIDs[len(nodeIDs)-stall.VoterCount/2:], stallStart/2) })
	}
	for _, nodeID := range nodeIDs[len(nodeIDs)-stall.StalledDiskCount:] {
		simulation.Schedule(stallStart/2, func() { simulation.getNode(nodeID).stallDisk(simulation.config.FaultDuration - simulation.now) })
	}
	if stall.DestroysNode {
		for _, group := range simulation.groups {
			simulation.Schedule(simulation.config.FaultDuration, group.startOperator)
		}
	}
	simulation.Schedule(stallStart, func() {
		for _, nodeID := range downIDs {
			if stall.HandsOver {
				simulation.getNode(nodeID).stopCleanly(simulation.config.FaultDuration)
			} else {
				simulation.getNode(nodeID).crash(simulation.config.FaultDuration)
			}
		}
	})
	if stall.CutsLinks {
		sideIDs, minorityCount := simulation.groups[0].drawVoters(), stall.VoterCount/2
		simulation.Schedule(stallStart, func() { simulation.cutLinks(sideIDs[:minorityCount], sideIDs[minorityCount:][:minorityCount]) })
	}
	if stall.HandsOver {
		simulation.Schedule(stallStart+stall.Delay/2, simulation.resignLeaderships)
	}
	simulation.Schedule(stallStart+stall.Delay, func() {
		for index, nodeID := range restartedIDs {
			if restarted := simulation.getNode(nodeID); index > 0 || !stall.DestroysNode || !restarted.destroy(stallRestartDelay/3) {
				restarted.restartInStall(index < stall.LostDiskCount)
			}
		}
		simulation.Schedule(stallRestartDelay, simulation.checkResumption)
	})
}

func (simulation *Simulation) resignLeaderships() {
	for _, group := range simulation.groups {
		for _, leader := range group.listLeaders() {
			leader.runOnThread(func() { leader.core.ResignLeadership() })
		}
	}
}

func (node *node) restartInStall(losesDisk bool) {
	simulation := node.simulation
	switch {
	case losesDisk && simulation.DrawChance(0.7) && node.restoreOldDisk(stallRestartDelay):
		simulation.IncrementCounter("fault/old_disk")
	case losesDisk && node.eraseDisk(stallRestartDelay):
		simulation.IncrementCounter("fault/empty_disk")
	case simulation.config.Stall.IsClean:
		node.stopCleanly(stallRestartDelay - announcementTimeout)
	default:
		node.crash(stallRestartDelay)
	}
}

func (group *group) hasRecoveringReplica() bool {
	return slices.ContainsFunc(group.listReplicas(), func(running *simulatedReplica) bool { return !running.core.HasRecovered() })
}

func (simulation *Simulation) checkResumption() {
	commandCounts := make([]int, len(simulation.groups))
	for index, group := range simulation.groups {
		commandCounts[index] = len(group.checker.history)
	}
	simulation.Schedule(resumeTimeout, func() {
		switch {
		case simulation.config.Stall.CutsLinks && slices.ContainsFunc(simulation.groups, (*group).hasRecoveringReplica):
			simulation.Fail(fmt.Errorf("a replica has not recovered %v after %+v:\n%s",
				resumeTimeout, *simulation.config.Stall, simulation.describeReplicas()))
		case !slices.ContainsFunc(simulation.groups, func(group *group) bool { return len(group.checker.history) == commandCounts[group.id] }):
			simulation.IncrementCounter("stall/resumed")
		case simulation.config.Stall.MustResume:
			simulation.Fail(fmt.Errorf("a group committed nothing for %v after %+v:\n%s",
				resumeTimeout, *simulation.config.Stall, simulation.describeReplicas()))
		default:
			simulation.IncrementCounter("stall/waited")
		}
	})
}
