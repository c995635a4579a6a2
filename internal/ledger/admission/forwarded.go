package admission

import (
	"maps"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

const (
	// promptCallDuration is far enough below targetCallDuration that an overloaded node's median call exceeds it.
	promptCallDuration = targetCallDuration / 4
	// slowGroupRetention is how long a group stays slow without a finished call. It exceeds the duration of any call.
	slowGroupRetention = 30 * time.Second
)

// durationCounts counts finished calls: all, those above targetCallDuration, and those below promptCallDuration.
type durationCounts struct{ total, slow, prompt int }

// slowGroupDetector finds slow decision groups from the durations of their direct transactions, because only a group's
// leader has its commit delay. The controller's mutex guards it.
type slowGroupDetector struct {
	// countsByGroup covers the calls that have finished since the last update.
	countsByGroup map[sharding.GroupID]durationCounts
	// sampleTimesBySlowGroup has the time of each slow group's latest counts.
	sampleTimesBySlowGroup map[sharding.GroupID]time.Time
}

func newSlowGroupDetector() slowGroupDetector {
	return slowGroupDetector{map[sharding.GroupID]durationCounts{}, map[sharding.GroupID]time.Time{}}
}

func (detector *slowGroupDetector) recordCall(group sharding.GroupID, duration time.Duration) {
	counts := detector.countsByGroup[group]
	if counts.total++; duration > targetCallDuration {
		counts.slow++
	} else if duration < promptCallDuration {
		counts.prompt++
	}
	detector.countsByGroup[group] = counts
}

func (detector *slowGroupDetector) isSlowGroup(group sharding.GroupID) bool {
	_, found := detector.sampleTimesBySlowGroup[group]
	return found
}

// updateGroups lists a group if most of its calls were slow and most of all others' were prompt, which rules out a delay of
// this node. The group stays listed until most of its calls are prompt, or they are not slow and the others' are not prompt.
func (detector *slowGroupDetector) updateGroups(now time.Time) {
	var totalCount, promptCount int
	for _, counts := range detector.countsByGroup {
		totalCount, promptCount = totalCount+counts.total, promptCount+counts.prompt
	}
	for group, counts := range detector.countsByGroup {
		otherCount := totalCount - counts.total
		isSlow, areOthersPrompt := 2*counts.slow > counts.total, 2*(promptCount-counts.prompt) > otherCount
		if 2*counts.prompt > counts.total || !isSlow && otherCount > 0 && !areOthersPrompt {
			delete(detector.sampleTimesBySlowGroup, group)
		} else if detector.isSlowGroup(group) || isSlow && areOthersPrompt {
			detector.sampleTimesBySlowGroup[group] = now
		}
	}
	clear(detector.countsByGroup)
	maps.DeleteFunc(detector.sampleTimesBySlowGroup, func(_ sharding.GroupID, sampleTime time.Time) bool {
		return now.Sub(sampleTime) >= slowGroupRetention
	})
}
