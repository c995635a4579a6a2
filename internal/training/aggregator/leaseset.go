package aggregator

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// leaseSet is what a process's leases know of each other. It lets the decision groups balance the
// aggregators' total loads without talking to each other.
type leaseSet struct {
	// offerTurns lets one declined lease ask its group again. The waiting leases take turns, so
	// an aggregator's offers cost the same for any number of groups.
	offerTurns chan struct{}

	mutex sync.Mutex // guards the fields below
	// loadsByGroup has an entry for each lease that is held.
	loadsByGroup map[uint32]uint64
	totalLoad    uint64
	// loadPenalty is reported as load that no study causes. See headroom.go.
	loadPenalty float64
	// movingGroup is the one group that may move running studies here. If all could at once, each
	// would fill the same gap.
	movingGroup uint32
}

func newLeaseSet() *leaseSet {
	return &leaseSet{offerTurns: make(chan struct{}, 1), loadsByGroup: map[uint32]uint64{}}
}

// runTurns passes both kinds of turn on, until ctx ends.
func (set *leaseSet) runTurns(ctx context.Context) {
	ticker := time.NewTicker(renewalInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		set.grantOfferTurn()
		// At random, because a rotation could keep step with the studies' periods.
		set.mutex.Lock()
		heldCount := 0
		for group := range set.loadsByGroup {
			if heldCount++; rand.N(heldCount) == 0 {
				set.movingGroup = group
			}
		}
		set.mutex.Unlock()
	}
}

func (set *leaseSet) grantOfferTurn() {
	select {
	case set.offerTurns <- struct{}{}:
	default:
	}
}

// describeOthers returns the fields of a renewal that depend on the other groups.
func (set *leaseSet) describeOthers(group uint32) (otherLoad uint64, defersMoves bool) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.totalLoad - set.loadsByGroup[group] + uint64(set.loadPenalty), set.movingGroup != group
}

func (set *leaseSet) recordUtilization(utilization float64) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.loadPenalty = computeLoadPenalty(set.loadPenalty, float64(set.totalLoad), utilization)
}

func (set *leaseSet) recordRenewal(group uint32, load uint64, isDeclined bool) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.totalLoad += load - set.loadsByGroup[group]
	set.loadsByGroup[group] = load
	if isDeclined {
		delete(set.loadsByGroup, group)
	}
}
