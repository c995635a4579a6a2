package replication

import (
	"testing"
	"time"
)

// countLevelChanges runs controller for duration, with the load that each level would cause.
func countLevelChanges(controller *spreadController, duration time.Duration, loadsByLevel ...float64) (changeCount int) {
	for range duration / loadInterval {
		level := controller.level
		if controller.addSample(loadsByLevel[level], 0); controller.level != level {
			changeCount++
		}
	}
	return changeCount
}

func TestLeadersSpreadOnlyAsFarAsTheLoadRequires(t *testing.T) {
	for expectedLevel, loads := range [][]float64{{0.7, 0.5, 0.3}, {1, 0.6, 0.4}, {1, 1, 1}} {
		var controller spreadController
		if changeCount := countLevelChanges(&controller, time.Hour, loads...); changeCount != expectedLevel || controller.level != expectedLevel {
			t.Errorf("loads %v: level is %d after %d changes, expected %d", loads, controller.level, changeCount, expectedLevel)
		}
		if countLevelChanges(&controller, 2*minGatherDelay, 0.1, 0.1, 0.1); controller.level != 0 {
			t.Errorf("loads %v: level is %d after the load has ended, expected 0", loads, controller.level)
		}
	}
}

func TestLoadThatOnlyGatheringCausesChangesTheLevelRarely(t *testing.T) {
	var controller spreadController
	countLevelChanges(&controller, time.Hour, 1, 0.1, 0.1)
	if changeCount, limit := countLevelChanges(&controller, time.Hour, 1, 0.1, 0.1), 2*int(time.Hour/maxGatherDelay); changeCount > limit {
		t.Errorf("the level changed %d times in an hour, expected at most %d", changeCount, limit)
	}
}

// The loads are those of consortium.json, which takes half as much CPU time again while the leaders are spread.
func TestLeadersGatherUnderAConsortiumsLoadAfterAnImport(t *testing.T) {
	var controller spreadController
	countLevelChanges(&controller, 30*time.Second, 1, 1, 1)
	if changeCount := countLevelChanges(&controller, time.Hour, 0.35, 0.3, 0.3); changeCount != 1 || controller.level != 0 {
		t.Errorf("level is %d after %d changes, expected 0 after 1", controller.level, changeCount)
	}
}

func TestLevelWaitsForTheLeadersToMove(t *testing.T) {
	controller := spreadController{meanLoad: 1}
	// A leader hands over 3 s after its ranking has changed.
	if countLevelChanges(&controller, 5*time.Second, 1, 1, 1); controller.level != 1 {
		t.Errorf("level is %d after 5 s of saturation, expected 1", controller.level)
	}
}

func TestOnlyALoadedNodeAdoptsItsPeersLevel(t *testing.T) {
	for load, expectedLevel := range map[float64]int{0.1: 0, 0.5: 2} {
		var controller spreadController
		for range time.Minute / loadInterval {
			controller.addSample(load, 2)
		}
		if controller.level != expectedLevel {
			t.Errorf("level is %d at a load of %v, expected %d", controller.level, load, expectedLevel)
		}
	}
}

func TestOnlyABusyLeaderSpreadsLeadersOverDistantSites(t *testing.T) {
	for signals, expectedLevel := range map[loadSignals]int{
		{utilization: 0.5, isLeader: true, hasRefused: true}:                                    2,
		{utilization: 0.5, isLeader: true, hasRefused: true, isQuorumDistant: true}:             1,
		{utilization: 0.5, isLeader: true, commandDuration: time.Second, isQuorumDistant: true}: 1,
		{utilization: 0.9, isLeader: true, isQuorumDistant: true}:                               2,
		{utilization: 1, hasRefused: true}:                                                      0,
	} {
		var controller spreadController
		countLevelChanges(&controller, time.Hour, signals.computeLoad(0), signals.computeLoad(1), signals.computeLoad(2))
		if controller.level != expectedLevel {
			t.Errorf("signals %+v: level is %d, expected %d", signals, controller.level, expectedLevel)
		}
	}
}
