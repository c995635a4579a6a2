package router

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// nodeWindowBytes is the least size of a [nodeWindow]. A larger command takes the whole window.
	nodeWindowBytes = 512 << 10
	// minCommandWeight stands for the time to apply a command, which a round's delta of a few bytes can make a millisecond.
	minCommandWeight = nodeWindowBytes / 4
	// maxNodeWindowTime is how long a command can occupy the window, so that a slow group does not stop the others.
	maxNodeWindowTime = 20 * time.Millisecond
	// The window is at least the backlog's weight divided by backlogDivisor. So few commands of a burst are left at maxNodeWindowDelay.
	backlogDivisor = 48
	// maxNodeWindowDelay bounds a command's wait, which counts against a round's timeout for its shard.
	maxNodeWindowDelay = 600 * time.Millisecond
)

// nodeWindow spaces the large commands of all groups that a node leads, in order of arrival. They share the node's disk, link,
// cores and archive segments, and those of its followers. A round has a command for every shard, and studies with equal periods
// reserve together, so a small command would wait for all of them. journal/node-window.md has the measurements.
//
// The zero value is empty, and is safe for concurrent use.
type nodeWindow struct {
	mutex                        sync.Mutex // guards the fields below
	waiting                      []*windowEntry
	runningWeight, waitingWeight int
}

type windowEntry struct {
	weight  int
	started chan struct{}
}

// acquireSpace waits until a command of sizeBytes may be proposed, or returns the error of ctx. The caller should call release
// once the command is applied or has failed. Further calls do nothing.
func (window *nodeWindow) acquireSpace(ctx context.Context, sizeBytes int) (release func(), err error) {
	entry := &windowEntry{weight: min(max(sizeBytes, minCommandWeight), nodeWindowBytes), started: make(chan struct{})}
	window.updateEntries(func() {
		window.waiting, window.waitingWeight = append(window.waiting, entry), window.waitingWeight+entry.weight
	})
	removeEntry := sync.OnceFunc(func() {
		window.updateEntries(func() {
			if index := slices.Index(window.waiting, entry); index >= 0 {
				window.waiting, window.waitingWeight = slices.Delete(window.waiting, index, index+1), window.waitingWeight-entry.weight
			} else {
				window.runningWeight -= entry.weight
			}
		})
	})
	select {
	case <-entry.started:
		timer := time.AfterFunc(maxNodeWindowTime, removeEntry)
		return func() {
			timer.Stop()
			removeEntry()
		}, nil
	case <-time.After(maxNodeWindowDelay):
		removeEntry()
		return func() {}, nil
	case <-ctx.Done():
		removeEntry()
		return nil, ctx.Err()
	}
}

// updateEntries calls update under the mutex, and then starts the waiting commands that fit.
func (window *nodeWindow) updateEntries(update func()) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	for update(); len(window.waiting) > 0; window.waiting = window.waiting[1:] {
		next := window.waiting[0]
		if window.runningWeight+next.weight > max(nodeWindowBytes, window.waitingWeight/backlogDivisor) {
			return
		}
		window.runningWeight, window.waitingWeight = window.runningWeight+next.weight, window.waitingWeight-next.weight
		close(next.started)
	}
}
