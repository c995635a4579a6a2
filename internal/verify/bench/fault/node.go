package fault

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/fault/slowsync"
)

// node is a process and the faults that are in effect on it. Faults may overlap, so each kind is
// counted, and ends with the last of its kind.
type node struct {
	*localcluster.Process
	// endpoint is the proxy's name for the process.
	endpoint string
	// bootDirectory is the node's same_boot_directory, or empty.
	bootDirectory string
	// syncSupervisor is nil unless some fault delays fsync.
	syncSupervisor *slowsync.Supervisor

	mutex                            sync.Mutex // guards the counts and the data directory
	killCount, pauseCount, slowCount int
}

func (node *node) beginKill() error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.killCount++
	return node.Kill()
}

func (node *node) endKill() error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.killCount--; node.killCount > 0 {
		return nil
	}
	if err := errors.Join(node.CheckFailure(), node.Start()); err != nil {
		return err
	}
	return node.applyPauseCount()
}

func (node *node) beginPause() error { return node.addPauseCount(1) }

func (node *node) endPause() error { return node.addPauseCount(-1) }

func (node *node) addPauseCount(difference int) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.pauseCount += difference
	return node.applyPauseCount()
}

func (node *node) applyPauseCount() error {
	switch {
	case node.killCount > 0:
		return nil
	case node.pauseCount > 0:
		return node.Pause()
	default:
		return node.Signal(syscall.SIGCONT)
	}
}

func (node *node) beginSlowSync() error { return node.addSlowCount(1) }

func (node *node) endSlowSync() error { return node.addSlowCount(-1) }

func (node *node) addSlowCount(difference int) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.slowCount += difference; node.syncSupervisor != nil {
		return node.syncSupervisor.SetDelay(time.Duration(min(node.slowCount, 1)) * SlowDelay)
	}
	return nil
}

// copyDisk stops the process for the end of a copy of its data directory, so the copy is what a
// crash at that instant would have left. It returns the total time for which the process was stopped.
func (node *node) copyDisk(destination string) (totalPause time.Duration, err error) {
	const maxAttemptCount = 8
	for attemptCount := 1; ; attemptCount++ {
		copier := &storeCopier{source: node.DataDirectory, destination: destination}
		pause, err := node.copyAllButValues(copier)
		if totalPause += pause; err == nil {
			err = copier.copyValues()
		}
		if !errors.Is(err, valuestore.ErrCorrupt) || attemptCount == maxAttemptCount {
			return totalPause, err
		}
		if err := os.RemoveAll(destination); err != nil {
			return totalPause, err
		}
	}
}

func (node *node) copyAllButValues(copier *storeCopier) (pause time.Duration, err error) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if err := copier.copyLogs(); err != nil {
		return 0, err
	}
	if node.killCount > 0 {
		return 0, copier.finishCopy()
	}
	stopTime := time.Now()
	if err = node.Pause(); err == nil {
		err = copier.finishCopy()
	}
	return time.Since(stopTime), errors.Join(err, node.applyPauseCount())
}
