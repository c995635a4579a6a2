package fault

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/bench/fault/proxy"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const (
	// unmaskTimeout bounds how long an aggregator is kept from the ledger while it unmasks. It is
	// below the 2 s after which the aggregator would give up its connections.
	unmaskTimeout   = 1500 * time.Millisecond
	logPollInterval = 2 * time.Millisecond
)

// injection is one fault of the workload.
type injection struct {
	workload.Fault
	index int
	// copiesTaken is closed once the copies for action old_disk exist.
	copiesTaken chan struct{}

	// mutex guards the flags. It is held while the fault lands, which holds the round's other messages.
	mutex                   sync.Mutex
	isTriggered, isDisarmed bool
}

func listInjections(definition *workload.Workload) (injections []*injection) {
	for index, fault := range definition.Faults {
		injections = append(injections, &injection{Fault: fault, index: index, copiesTaken: make(chan struct{})})
	}
	return injections
}

func (injection *injection) String() string {
	return fmt.Sprintf("fault %d (%s %s, trigger %s)", injection.index, injection.Action, injection.Target, injection.Trigger)
}

// disarm keeps any later point from firing the fault.
func (injection *injection) disarm() {
	injection.mutex.Lock()
	defer injection.mutex.Unlock()
	injection.isDisarmed = true
}

// rearm lets the next point fire the fault.
func (injection *injection) rearm() {
	injection.mutex.Lock()
	defer injection.mutex.Unlock()
	injection.isTriggered = false
}

// runTimers takes the copies for action old_disk, and fires a fault whose trigger is time.
func (injector *Injector) runTimers(injection *injection) {
	if injection.Action == workload.ActionOldDisk &&
		transport.Sleep(injector.ctx, injection.At.ToDuration()-oldDiskAge-injector.getElapsed()) == nil {
		if err := injector.copyDisks(injection); err != nil {
			injector.recordFailure(fmt.Errorf("%s: %w", injection, err))
		}
	}
	close(injection.copiesTaken)
	if injection.Trigger == workload.TriggerTime && transport.Sleep(injector.ctx, injection.At.ToDuration()-injector.getElapsed()) == nil {
		injector.fireFault(injection, func() {})
	}
}

// ReachPoint fires the faults that wait for this point of the round that was due at scheduledStart,
// and returns once they are in effect. The caller holds the message that marks the point until then:
//
//	after_admission   a client's admission reply
//	after_uploads     a request to a trustee to prepare
//	after_commit      a request to a trustee to reveal
//	after_unmask      a trustee's reply with shares
//
// The aggregator needs the last of these to unmask, so for it ReachPoint returns earlier, once the
// aggregator is cut off from the ledger. The fault lands when the aggregator logs that it has unmasked.
func (injector *Injector) ReachPoint(modelIndex int, scheduledStart time.Duration, point workload.Trigger) {
	if !injector.isStarted() {
		return
	}
	for _, injection := range injector.injections {
		if injection.Trigger == point && injection.GetTriggerModel() == modelIndex && scheduledStart >= injection.At.ToDuration() {
			injector.fireAtPoint(injection)
		}
	}
}

func (injector *Injector) fireAtPoint(injection *injection) {
	injection.mutex.Lock()
	defer injection.mutex.Unlock()
	if injection.isTriggered || injection.isDisarmed {
		return
	}
	injection.isTriggered = true
	if injection.Trigger != workload.TriggerAfterUnmask {
		injector.fireFault(injection, func() {})
	} else if err := injector.fireAfterUnmask(injection); err != nil {
		injector.recordFailure(fmt.Errorf("%s: %w", injection, err))
	}
}

func (injector *Injector) fireAfterUnmask(injection *injection) error {
	ctx, cancel := context.WithTimeout(injector.ctx, lookupTimeout)
	defer cancel()
	aggregator, err := injector.findAggregator(ctx, injection.GetTriggerModel())
	if err != nil {
		return err
	}
	logFile, err := os.Open(aggregator.LogPath)
	if err != nil {
		return err
	}
	if _, err := logFile.Seek(0, io.SeekEnd); err != nil {
		_ = logFile.Close()
		return err
	}
	ledgerEndpoints := listEndpoints(injector.listNodes(injector.environment.Cluster.LedgerNodes...))
	removeHold := injector.proxy.AddRule(proxy.Rule{IsHeld: true, Matches: func(sender, receiver string) bool {
		return sender == aggregator.endpoint && slices.Contains(ledgerEndpoints, receiver)
	}})
	injector.tasks.Go(func() {
		defer logFile.Close()
		ctx, cancel := context.WithTimeout(injector.ctx, unmaskTimeout)
		defer cancel()
		if err := waitForLogLine(
			ctx, logFile, "stage=unmask", "study="+injector.environment.GetStudyName(injection.GetTriggerModel()),
		); err != nil {
			injector.logger.Warn("fault waits for another reveal, because the aggregator did not unmask",
				"index", injection.index, "aggregator", aggregator.Name, "error", err)
			removeHold()
			injection.rearm()
			return
		}
		// A stopped aggregator has not sent its release, so the proxy must not deliver it either.
		if injection.Target.HasAggregator() && injection.Action == workload.ActionPause {
			injector.fireFault(injection, removeHold)
			return
		}
		injector.fireFault(injection, func() {})
		removeHold()
	})
	return nil
}

// waitForLogLine reads a growing log until a line has all of the expected fields.
func waitForLogLine(ctx context.Context, log io.Reader, expectedFields ...string) error {
	var pending bytes.Buffer
	for {
		if _, err := pending.ReadFrom(log); err != nil {
			return err
		}
		for line := range bytes.Lines(pending.Next(bytes.LastIndexByte(pending.Bytes(), '\n') + 1)) {
			fields := strings.Fields(string(line))
			if !slices.ContainsFunc(expectedFields, func(expected string) bool { return !slices.Contains(fields, expected) }) {
				return nil
			}
		}
		if err := transport.Sleep(ctx, logPollInterval); err != nil {
			return err
		}
	}
}

// fireFault returns once the fault is in effect, or has failed. It calls onEnd after the fault.
func (injector *Injector) fireFault(injection *injection, onEnd func()) {
	<-injection.copiesTaken
	target, err := injector.findTarget(injection.Target)
	if err != nil {
		injector.recordFailure(fmt.Errorf("%s: %w", injection, err))
		onEnd()
		return
	}
	onset, duration := injector.getElapsed(), injection.Duration.ToDuration()
	injector.environment.Log.RecordFault(injection.index, onset, onset+duration)
	endAction := injector.beginAction(injection, target)
	injector.logger.Info("fault began", "index", injection.index, "action", injection.Action, "target", injection.Target,
		"trigger", injection.Trigger, "endpoints", target.listEndpoints(), "time", onset.Round(time.Millisecond))
	injector.tasks.Go(func() {
		_ = transport.Sleep(injector.ctx, onset+duration-injector.getElapsed())
		endAction()
		onEnd()
		end := injector.getElapsed()
		injector.environment.Log.RecordFault(injection.index, onset, end)
		injector.logger.Info("fault ended", "index", injection.index, "time", end.Round(time.Millisecond))
	})
}
