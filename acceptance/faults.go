package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

// The actions that injectFault applies to one server.
const (
	actionKill      = "kill"
	actionTerminate = "terminate"
	actionPause     = "pause"
	actionPartition = "partition"
	actionOneWay    = "one-way partition"
	actionEmptyDisk = "empty disk"
	actionOldDisk   = "old disk"
)

var (
	processActions = []string{actionKill, actionTerminate, actionPause, actionPartition, actionOneWay}
	diskActions    = []string{actionEmptyDisk, actionOldDisk}
)

// injector applies one scenario at a time, and waits for full recovery between two. At most a
// minority of a group therefore has an empty or old disk, as docs/contributor/replication.md requires.
type injector struct {
	run     *run
	cluster *cluster
	random  *rand.Rand
	// Each ledger node is in one of these lists.
	activeNodes, standbyNodes, drainedNodes, removedNodes []*server
}

func newInjector(run *run) *injector {
	nodes := run.cluster.servers[roleLedger]
	return &injector{
		run: run, cluster: run.cluster,
		activeNodes: slices.Clone(nodes[:initialNodeCount]), standbyNodes: slices.Clone(nodes[initialNodeCount:]),
	}
}

// injectScenarios applies the scenarios in random permutations, until the run's duration has passed and each has run.
func (injector *injector) injectScenarios(ctx context.Context, selected []scenario) error {
	run := injector.run
	deadline, orderRandom := run.getTime()+run.duration, run.newRandom("scenario order")
	if err := injector.waitForReleases(ctx); err != nil {
		return err
	}
	// The first old disks date from after the first rounds.
	stopServers(syscall.SIGKILL, injector.activeNodes...)
	for _, node := range injector.activeNodes {
		if err := injector.saveDisk(node); err != nil {
			return err
		}
	}
	if err := injector.restoreCluster(ctx); err != nil {
		return err
	}
	var order []int
	for index := 0; run.getTime() < deadline || index < len(selected); index++ {
		if len(order) == 0 {
			order = orderRandom.Perm(len(selected))
		}
		next := selected[order[0]]
		order, injector.random = order[1:], run.newRandom(fmt.Sprint("scenario ", index))
		start := run.getTime()
		log.Printf("%.1f s: scenario %s", start.Seconds(), next.name)
		err := next.inject(injector, ctx)
		if err == nil {
			err = injector.restoreCluster(ctx)
		}
		appendLocked(run, &run.record.Faults, Fault{Interval{start, run.getTime()}, next.name, next.majorityAtRisk})
		if err == nil {
			err = errors.Join(injector.waitForReleases(ctx), injector.waitForPythonClients(ctx), run.waitForArchive(ctx))
		}
		if err != nil {
			return fmt.Errorf("scenario %s at %s: %w", next.name, start, err)
		}
	}
	return nil
}

// restoreCluster ends every fault, and waits until the status shows no impaired replica.
func (injector *injector) restoreCluster(ctx context.Context) error {
	injector.cluster.network.unblockLinks()
	if err := injector.cluster.repairLocations(); err != nil {
		return err
	}
	for _, target := range injector.cluster.listServers() {
		signalServers(syscall.SIGCONT, target)
		if !slices.Contains(injector.removedNodes, target) {
			if err := injector.cluster.startServer(target); err != nil {
				return err
			}
		}
	}
	return waitUntil(ctx, func(ctx context.Context) error {
		status, err := injector.run.getStatus(ctx)
		if err != nil {
			return err
		}
		healthy := status.Ready && !status.Rebalancing
		for _, group := range status.Groups {
			for _, replica := range group.Replicas {
				healthy = healthy && replica.Reachable && !replica.Recovering && !replica.Learner && replica.AppliedIndex > 0
			}
		}
		if !healthy {
			return fmt.Errorf("the cluster has not recovered: %v", status)
		}
		appendLocked(injector.run, &injector.run.record.ClusterVersions, status.ClusterVersion)
		return nil
	})
}

// waitForReleases waits until every study that never pauses has released one more version.
func (injector *injector) waitForReleases(ctx context.Context) error {
	initialVersions := map[string]uint64{}
	for name, study := range injector.run.record.Studies {
		if study.MaxAllowanceShare == 1 && name != noisyStudy {
			initialVersions[name] = injector.run.getNextVersion(name)
		}
	}
	return waitUntil(ctx, func(context.Context) error {
		for name, version := range initialVersions {
			if injector.run.getNextVersion(name) <= max(version, 1) {
				return fmt.Errorf("study %s has not released version %d", name, version)
			}
		}
		return nil
	})
}

func (injector *injector) saveDisk(node *server) error {
	return replaceDirectory(injector.cluster.getPath("old-data", node.name), injector.cluster.getPath("data", node.name))
}

// injectFault applies action to target until restoreCluster.
func (injector *injector) injectFault(target *server, action string) error {
	log.Printf("  %s: %s", target.name, action)
	dataDirectory, oldDirectory := injector.cluster.getPath("data", target.name), injector.cluster.getPath("old-data", target.name)
	switch action {
	case actionKill:
		stopServers(syscall.SIGKILL, target)
		if target.role == roleLedger {
			return injector.saveDisk(target)
		}
	case actionTerminate:
		if stopServers(syscall.SIGTERM, target); target.exitErr != nil {
			injector.run.reportIncident("%s ended with %v after SIGTERM, expected exit code 0", target.name, target.exitErr)
		}
	case actionPause:
		signalServers(syscall.SIGSTOP, target)
	case actionPartition, actionOneWay:
		inbound := action == actionPartition || injector.random.IntN(2) == 0
		peers := []string{agentsParty}
		for _, peer := range injector.cluster.listServers() {
			peers = append(peers, peer.name)
		}
		for _, peer := range peers {
			if inbound {
				injector.cluster.network.blockLink(peer, target.name)
			}
			if action == actionPartition || !inbound {
				injector.cluster.network.blockLink(target.name, peer)
			}
		}
	case actionEmptyDisk, actionOldDisk:
		stopServers(syscall.SIGKILL, target)
		if _, err := os.Stat(oldDirectory); action == actionOldDisk && !errors.Is(err, os.ErrNotExist) {
			return replaceDirectory(dataDirectory, oldDirectory)
		}
		return os.RemoveAll(dataDirectory)
	}
	return nil
}

// injectRandomFaults applies one of actions to each of count distinct candidates.
func (injector *injector) injectRandomFaults(candidates []*server, count int, actions []string) (err error) {
	for _, index := range injector.random.Perm(len(candidates))[:count] {
		err = errors.Join(err, injector.injectFault(candidates[index], drawElement(injector.random, actions)))
	}
	return err
}

// getMinority returns the number of replicas that a group may lose.
func (injector *injector) getMinority() int { return injector.cluster.replicaCount / 2 }

// sleepDuringFault lasts from less than an election timeout to more than a lease.
func (injector *injector) sleepDuringFault(ctx context.Context) {
	sleepFor(ctx, drawDuration(injector.random, 300*time.Millisecond, 8*time.Second))
}
