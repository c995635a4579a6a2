package archiver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive/history"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

const (
	lossCheckInterval = 5 * time.Second
	// maxListedLossCount bounds a group's list to about 10 MB. A later scrub finds the other objects again.
	maxListedLossCount = 10_000
)

// lossList has the history objects of which this node has found no intact copy, in a query or in a scrub, until it finds
// one. It does not depend on the node's leadership, or on the next scrub, which may be days away.
type lossList struct {
	mutex sync.Mutex
	// lossesByGroup has no empty list. Each is in the order of discovery.
	lossesByGroup map[sharding.GroupID][]history.Loss
}

// addLoss reports whether it has added loss.
func (list *lossList) addLoss(id sharding.GroupID, loss history.Loss) bool {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	losses := list.lossesByGroup[id]
	if len(losses) >= maxListedLossCount || slices.ContainsFunc(losses, func(other history.Loss) bool { return other.GetName() == loss.GetName() }) {
		return false
	}
	if list.lossesByGroup == nil {
		list.lossesByGroup = map[sharding.GroupID][]history.Loss{}
	}
	list.lossesByGroup[id] = append(losses, loss)
	return true
}

func (list *lossList) hasLoss(id sharding.GroupID, name string) bool {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	return slices.ContainsFunc(list.lossesByGroup[id], func(loss history.Loss) bool { return loss.GetName() == name })
}

func (list *lossList) removeLoss(id sharding.GroupID, loss history.Loss) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	list.lossesByGroup[id] = slices.DeleteFunc(list.lossesByGroup[id], func(other history.Loss) bool { return other.GetName() == loss.GetName() })
	if len(list.lossesByGroup[id]) == 0 {
		delete(list.lossesByGroup, id)
	}
}

// getFirstLosses returns up to maxCount losses of each group.
func (list *lossList) getFirstLosses(maxCount int) map[sharding.GroupID][]history.Loss {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	first := map[sharding.GroupID][]history.Loss{}
	for id, losses := range list.lossesByGroup {
		first[id] = slices.Clone(losses[:min(len(losses), maxCount)])
	}
	return first
}

// addToStatus gives a group that this node does not lead an element with only its Loss.
func (list *lossList) addToStatus(status *pomonav1.NodeHistoryStatus) {
	for id, losses := range list.getFirstLosses(history.MaxLossCount) {
		index := slices.IndexFunc(status.Groups, func(group *pomonav1.GroupHistoryStatus) bool { return group.DecisionGroup == id.GetIndex() })
		if index < 0 {
			index, status.Groups = len(status.Groups), append(status.Groups, &pomonav1.GroupHistoryStatus{DecisionGroup: id.GetIndex()})
		}
		errs := []error{history.ErrLost}
		for _, loss := range losses {
			errs = append(errs, loss.Err)
		}
		status.Groups[index].Loss = flattenError(errors.Join(errs...)).Error()
	}
}

func (archiver *Archiver) recordLoss(id sharding.GroupID, loss history.Loss) {
	if archiver.history.losses.addLoss(id, loss) {
		archiver.logger.Error(history.ErrLost.Error(), "group", id, "error", flattenError(loss.Err))
	}
}

// recheckLosses removes each loss whose object the operator has copied into a location, until ctx ends.
func (archiver *Archiver) recheckLosses(ctx context.Context) {
	for sleep(ctx, lossCheckInterval, nil) {
		for id, losses := range archiver.history.losses.getFirstLosses(maxListedLossCount) {
			archiver.recheckGroupLosses(ctx, id, losses)
		}
	}
}

// recheckGroupLosses ends once it has confirmed as many losses as the status names.
func (archiver *Archiver) recheckGroupLosses(ctx context.Context, id sharding.GroupID, losses []history.Loss) {
	store, locationCount := archiver.openHistory(ctx, id)
	confirmedCount := 0
	for _, loss := range losses {
		isLost := false
		err := store.CheckLoss(ctx, loss, history.Check{Repairs: true, ReportLoss: func(found history.Loss) {
			if found.GetName() == loss.GetName() {
				isLost = true
			} else if len(store.Locations) == locationCount {
				// The index of loss has returned, and lists another object that is lost.
				archiver.recordLoss(id, found)
			}
		}})
		if err != nil && !errors.Is(err, history.ErrLost) {
			return
		} else if !isLost {
			archiver.history.losses.removeLoss(id, loss)
		} else if confirmedCount++; confirmedCount == history.MaxLossCount {
			return
		}
	}
}
