package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/bench/fault/proxy"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// beginAction applies a fault's action, and returns the function that ends it.
func (injector *Injector) beginAction(injection *injection, target target) (endAction func()) {
	endpoints, isOutgoing := target.listEndpoints(), target.getOutgoingMatcher()
	isSentByTarget := func(sender, _ string) bool { return slices.Contains(endpoints, sender) }
	isCrossing := func(sender, receiver string) bool {
		return isOutgoing(sender, receiver) || isOutgoing(receiver, sender)
	}
	applyToNodes := func(action func(*node) error) {
		var group sync.WaitGroup
		for _, node := range target.nodes {
			group.Go(func() {
				if err := action(node); err != nil {
					injector.recordFailure(fmt.Errorf("%s on %s: %w", injection, node.Name, err))
				}
			})
		}
		group.Wait()
	}

	switch injection.Action {
	case workload.ActionPartition:
		return injector.proxy.AddRule(proxy.Rule{IsHeld: true, Matches: isCrossing})
	case workload.ActionOneWayPartition:
		return injector.proxy.AddRule(proxy.Rule{IsHeld: true, Matches: isOutgoing})
	case workload.ActionFlap:
		return injector.beginFlapping(proxy.Rule{IsHeld: true, Matches: isCrossing})
	case workload.ActionSlow:
		if injection.Target.Kind == workload.TargetLink {
			return injector.proxy.AddRule(proxy.Rule{Delay: SlowDelay, Matches: isCrossing})
		}
		removeDelay := injector.proxy.AddRule(proxy.Rule{Delay: SlowDelay, Matches: isSentByTarget})
		applyToNodes((*node).beginSlowSync)
		return func() {
			applyToNodes((*node).endSlowSync)
			removeDelay()
		}
	case workload.ActionPause:
		// What has no process can be paused only by stopping its traffic.
		removeHold := injector.proxy.AddRule(proxy.Rule{IsHeld: true, Matches: func(sender, receiver string) bool {
			return slices.Contains(target.simulatedEndpoints, sender) || slices.Contains(target.simulatedEndpoints, receiver)
		}})
		applyToNodes((*node).beginPause)
		return func() {
			applyToNodes((*node).endPause)
			removeHold()
		}
	default:
		applyToNodes((*node).beginKill)
		// This also discards what the proxy still holds from the dead process.
		removeRefusal := injector.proxy.AddRule(proxy.Rule{IsRefused: true, Matches: isSentByTarget})
		return func() {
			applyToNodes(func(node *node) error { return injector.replaceDisk(injection, node) })
			removeRefusal()
			applyToNodes((*node).endKill)
			injector.recordFailure(os.RemoveAll(injector.getCopyDirectory(injection)))
		}
	}
}

// beginFlapping applies rule at once, and then in every second FlapInterval.
func (injector *Injector) beginFlapping(rule proxy.Rule) (endAction func()) {
	ctx, cancel := context.WithCancel(injector.ctx)
	removeRule := injector.proxy.AddRule(rule)
	var flapping sync.WaitGroup
	flapping.Go(func() {
		for {
			_ = transport.Sleep(ctx, FlapInterval) // The next Sleep returns the same error.
			if removeRule(); transport.Sleep(ctx, FlapInterval) != nil {
				return
			}
			removeRule = injector.proxy.AddRule(rule)
		}
	})
	return func() {
		cancel()
		flapping.Wait()
	}
}

func (injector *Injector) getCopyDirectory(injection *injection) string {
	return filepath.Join(injector.environment.Cluster.Directory, fmt.Sprintf("fault-%d", injection.index))
}

// copyDisks copies the data directory of every replica that may become the target. Other roles keep
// only keys and configuration, which never change, so their old disk is their current one.
func (injector *Injector) copyDisks(injection *injection) error {
	if !isLedgerTarget(injection.Target) {
		return nil
	}
	for _, node := range injector.listReplicas(injection.Target) {
		pause, err := node.copyDisk(filepath.Join(injector.getCopyDirectory(injection), node.Name))
		if err != nil {
			return fmt.Errorf("copy the data directory of %s: %w", node.Name, err)
		}
		injector.logger.Info("data directory copied", "index", injection.index, "node", node.Name, "pause", pause.Round(time.Millisecond))
	}
	return nil
}

// replaceDisk gives a killed node the data directory and the boot records that the action calls for.
func (injector *Injector) replaceDisk(injection *injection, node *node) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	switch {
	case injection.Action == workload.ActionReboot:
		return os.RemoveAll(node.bootDirectory)
	case injection.Action == workload.ActionEmptyDisk:
		return errors.Join(os.RemoveAll(node.DataDirectory), os.MkdirAll(node.DataDirectory, directoryMode))
	case injection.Action == workload.ActionOldDisk && node.Principal.Role == identity.RoleLedger:
		return errors.Join(os.RemoveAll(node.DataDirectory),
			os.Rename(filepath.Join(injector.getCopyDirectory(injection), node.Name), node.DataDirectory))
	default:
		return nil
	}
}
