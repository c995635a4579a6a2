package simulation

import "time"

// announcementTimeout is how long a node that stops cleanly waits for its witnesses.
const announcementTimeout = time.Second

const maxSecondStopDelay = 300 * time.Millisecond

// stopCleanly announces the stop of every replica, and then ends the process. A later fault may restore the disk
// that it leaves.
func (node *node) stopCleanly(duration time.Duration) bool {
	if !node.isRunning() || node.isStopping {
		return false
	}
	simulation, incarnation, pendingCount := node.simulation, node.incarnation, 0
	node.isStopping = true
	exit := func() {
		if node.incarnation == incarnation {
			node.crash(duration)
			node.copyDisk()
			// A second stop follows while the next incarnation may still be recovering.
			if simulation.DrawChance(0.3) {
				simulation.Schedule(duration+simulation.DrawDuration(0, maxSecondStopDelay), func() {
					if simulation.HasFaults() && !node.isDestroyed {
						node.stopCleanly(duration)
					}
				})
			}
		}
	}
	for groupID, stopped := range node.replicas {
		if stopped == nil {
			continue
		}
		pendingCount++
		simulation.Schedule(0, func() {
			stopped.runOnThread(func() {
				stopped.hasAnnouncedStop = true
				if previous := simulation.groups[groupID].lastRecovered[node.id]; previous != nil && previous != stopped {
					previous.hasUnrecoveredSuccessor = true
				}
				stopped.core.AnnounceStop(func() {
					if pendingCount--; pendingCount == 0 {
						simulation.Schedule(0, exit)
					}
				})
			})
		})
	}
	simulation.Schedule(announcementTimeout, exit)
	return true
}
