package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// scenario is a set of faults. inject returns when they should end.
type scenario struct {
	name           string
	majorityAtRisk bool
	inject         func(*injector, context.Context) error
}

var scenarios = []scenario{
	{"ledger-node", false, newLedgerScenario(1, processActions)},
	{"ledger-partition", false, newLedgerScenario(1, []string{actionPartition, actionPause})},
	{"ledger-link", false, (*injector).cutLedgerLink},
	{"ledger-nodes", true, newLedgerScenario(3, processActions)},
	{"empty-disk", false, newDiskScenario(actionEmptyDisk)},
	{"old-disk", false, newDiskScenario(actionOldDisk)},
	{"damaged-file", false, (*injector).injectDamagedFile},
	{"outdated-majority", true, (*injector).injectOutdatedMajority},
	{"shard-outage", false, (*injector).injectShardOutage},
	{"aggregator-at-admission", false, (*injector).injectAtAdmission},
	{"aggregator-at-commit", false, (*injector).injectAtCommit},
	{"aggregator-isolated", false, (*injector).isolateAggregator},
	{"trustees-and-relays", false, (*injector).injectHospitalFaults},
	{"every-role", false, (*injector).injectIntoEveryRole},
	{"kill-all", true, (*injector).killAllServers},
	{"python-clients", false, (*injector).injectPythonFaults},
	{"revoke-approval", false, (*injector).revokeApproval},
	{"renew-certificates", true, (*injector).renewCertificates},
	{"replace-trustees", false, (*injector).replaceTrustees},
	{"add-node", false, (*injector).addNode},
	{"drain-node", false, (*injector).drainNode},
	{"replace-node", true, (*injector).replaceNode},
	{"add-groups", false, (*injector).addDecisionGroups},
	{"site-outage", false, (*injector).injectSiteOutage},
	{"site-outage-and-crash", true, (*injector).injectSiteOutageAndCrash},
	{"site-link", false, (*injector).cutSiteLink},
	{"site-slow", false, (*injector).slowSite},
	{"site-flapping", true, (*injector).flapSites},
	{"archive-location", false, (*injector).injectLocationFault},
	{"archive-outage", false, (*injector).injectArchiveOutage},
	{"archive-replacement", false, (*injector).replaceLocation},
}

func selectScenarios(pattern string) ([]scenario, error) {
	expression, err := regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	selected := slices.DeleteFunc(slices.Clone(scenarios), func(candidate scenario) bool { return !expression.MatchString(candidate.name) })
	if len(selected) == 0 {
		return nil, fmt.Errorf("-scenario %q matches no scenario", pattern)
	}
	return selected, nil
}

func newLedgerScenario(nodeCount int, actions []string) func(*injector, context.Context) error {
	return func(injector *injector, ctx context.Context) error {
		defer injector.sleepDuringFault(ctx)
		return injector.injectRandomFaults(injector.activeNodes, nodeCount, actions)
	}
}

func newDiskScenario(action string) func(*injector, context.Context) error {
	return func(injector *injector, ctx context.Context) error {
		return newLedgerScenario(injector.getMinority(), []string{action})(injector, ctx)
	}
}

// injectOutdatedMajority lets a minority of one group fall behind, pauses another, and takes the
// last replica's disk. The majority that then runs lacks acknowledged entries, and must not serve.
func (injector *injector) injectOutdatedMajority(ctx context.Context) error {
	status, err := injector.run.getStatus(ctx)
	if err != nil {
		return err
	}
	var nodes []*server
	for _, replica := range drawElement(injector.random, status.Groups).Replicas {
		nodes = append(nodes, injector.cluster.servers[roleLedger][replica.NodeId-1])
	}
	injector.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	minority := injector.getMinority()
	err = injector.injectRandomFaults(nodes[1:1+minority], minority, []string{actionPartition})
	sleepFor(ctx, 4*time.Second)
	err = errors.Join(err, injector.injectRandomFaults(nodes[1+minority:], minority, []string{actionPause}),
		injector.injectFault(nodes[0], drawElement(injector.random, diskActions)), injector.cluster.startServer(nodes[0]))
	injector.cluster.network.unblockLinks()
	sleepFor(ctx, 6*time.Second)
	return err
}

// injectShardOutage takes the majority from at most half of the shards and from no decision group,
// until every study has released two versions. It does nothing if no two nodes have that effect.
func (injector *injector) injectShardOutage(ctx context.Context) error {
	status, err := injector.run.getStatus(ctx)
	if err != nil {
		return err
	}
	for index, first := range injector.activeNodes {
		for _, second := range injector.activeNodes[:index] {
			lostGroupCounts := map[pomonav1.GroupKind]int{}
			for _, group := range status.Groups {
				var nodeIDs []uint64
				for _, replica := range group.Replicas {
					nodeIDs = append(nodeIDs, replica.NodeId)
				}
				if len(nodeIDs) == 3 && slices.Contains(nodeIDs, first.nodeID) && slices.Contains(nodeIDs, second.nodeID) {
					lostGroupCounts[group.Kind]++
				}
			}
			lostShardCount := lostGroupCounts[pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD]
			if lostGroupCounts[pomonav1.GroupKind_GROUP_KIND_DECISION] == 0 && lostShardCount > 0 && lostShardCount <= shardCount/2 {
				log.Printf("  %d of %d shards lose their majority", lostShardCount, shardCount)
				return errors.Join(injector.injectRandomFaults([]*server{first, second}, 2, processActions),
					injector.waitForReleases(ctx), injector.waitForReleases(ctx))
			}
		}
	}
	log.Print("  skipped: the placement has no suitable pair of nodes")
	return nil
}

func (injector *injector) injectAtAdmission(ctx context.Context) error {
	defer injector.sleepDuringFault(ctx)
	waitForStage(ctx, injector.run.admissions)
	return injector.injectRandomFaults(injector.cluster.servers[roleAggregator], 1+injector.random.IntN(aggregatorCount), processActions)
}

// injectAtCommit polls for a round that is charged and not released. It then stops both aggregators
// and kills the trustees, so that only the stored record can finish the round.
func (injector *injector) injectAtCommit(ctx context.Context) error {
	defer injector.sleepDuringFault(ctx)
	aggregators := injector.cluster.servers[roleAggregator]
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline) && ctx.Err() == nil; {
		request := &pomonav1.GetStudyRequest{Study: waitForStage(ctx, injector.run.uploads)}
		for range 50 {
			if response, err := injector.run.operator.GetStudy(ctx, request); err != nil || !response.Study.ReleasePending {
				continue
			}
			signalServers(syscall.SIGSTOP, aggregators...)
			if response, err := injector.run.operator.GetStudy(ctx, request); err == nil && response.Study.ReleasePending {
				log.Printf("  %s round %d is charged and not released", request.Study, response.Study.CurrentRound)
				return errors.Join(injector.injectRandomFaults(aggregators, aggregatorCount, []string{actionKill, actionKill, actionPause}),
					injector.injectRandomFaults(injector.cluster.servers[roleTrustee], trusteeCount, []string{actionKill}))
			}
			signalServers(syscall.SIGCONT, aggregators...)
		}
	}
	log.Print("  skipped: no round was seen between its commit and its release")
	return nil
}

// injectHospitalFaults fails one trustee and every relay, which must stop no study, and then a
// second trustee.
func (injector *injector) injectHospitalFaults(ctx context.Context) error {
	defer injector.sleepDuringFault(ctx)
	trustees, index := injector.cluster.servers[roleTrustee], injector.random.IntN(trusteeCount)
	waitForStage(ctx, injector.run.admissions)
	sleepFor(ctx, drawDuration(injector.random, 0, 300*time.Millisecond))
	return errors.Join(
		injector.injectRandomFaults(injector.cluster.servers[roleRelay], relayCount, processActions),
		injector.injectFault(trustees[index], drawElement(injector.random, processActions)),
		injector.waitForReleases(ctx),
		injector.injectFault(trustees[(index+1)%trusteeCount], drawElement(injector.random, processActions)))
}

func (injector *injector) injectIntoEveryRole(ctx context.Context) error {
	defer injector.sleepDuringFault(ctx)
	waitForStage(ctx, injector.run.uploads)
	err := injector.injectRandomFaults(injector.activeNodes, 1, slices.Concat(processActions, diskActions))
	for _, role := range []string{roleRelay, roleTrustee, roleAggregator, roleAgent} {
		candidates := injector.cluster.servers[role]
		err = errors.Join(err, injector.injectRandomFaults(candidates, min(1, len(candidates)), processActions))
	}
	return err
}

// killAllServers also takes a minority's disks.
func (injector *injector) killAllServers(ctx context.Context) error {
	waitForStage(ctx, injector.run.uploads)
	sleepFor(ctx, drawDuration(injector.random, 0, 30*time.Millisecond))
	stopServers(syscall.SIGKILL, injector.cluster.listServers()...)
	return injector.injectRandomFaults(injector.activeNodes, injector.getMinority(), diskActions)
}

// moveNode moves a random node from one list to another, and returns it.
func (injector *injector) moveNode(source, destination *[]*server) *server {
	index := injector.random.IntN(len(*source))
	node := (*source)[index]
	node.hasLeft = destination == &injector.removedNodes || destination == &injector.drainedNodes
	*source, *destination = slices.Delete(*source, index, index+1), append(*destination, node)
	return node
}

func (node *server) formatMember() string {
	return fmt.Sprintf("%d=%s@%s", node.nodeID, node.address, node.site)
}

// activateNode prefers a drained node, and returns its ID=HOST:PORT@ZONE, or "" if no node is left.
func (injector *injector) activateNode() string {
	for _, source := range []*[]*server{&injector.drainedNodes, &injector.standbyNodes} {
		if len(*source) > 0 {
			node := injector.moveNode(source, &injector.activeNodes)
			return node.formatMember()
		}
	}
	return ""
}

// changeNodes runs `pomona node ARGUMENTS`, and pauses or partitions a node while replicas move.
func (injector *injector) changeNodes(ctx context.Context, arguments ...string) error {
	log.Printf("  pomona node %v", arguments)
	if err := injector.cluster.runCommand(ctx, slices.Concat([]string{"node"}, arguments, []string{"--wait", "0s"})...); err != nil {
		return err
	}
	sleepFor(ctx, drawDuration(injector.random, 0, time.Second))
	return newLedgerScenario(1, []string{actionPause, actionPartition})(injector, ctx)
}

// addDecisionGroups doubles the decision groups the first time, and later repeats that command.
func (injector *injector) addDecisionGroups(ctx context.Context) error {
	injector.run.addedGroupCount.Store(decisionGroupCount)
	return injector.changeNodes(ctx, "add-groups", "--total", strconv.Itoa(2*decisionGroupCount))
}

func (injector *injector) addNode(ctx context.Context) error {
	if added := injector.activateNode(); added != "" {
		return injector.changeNodes(ctx, "add", added)
	}
	return injector.drainNode(ctx)
}

func (injector *injector) drainNode(ctx context.Context) error {
	if len(injector.activeNodes) <= max(injector.cluster.replicaCount, initialNodeCount-1) {
		return injector.addNode(ctx)
	}
	return injector.changeNodes(ctx,
		"drain", strconv.FormatUint(injector.moveNode(&injector.activeNodes, &injector.drainedNodes).nodeID, 10))
}

// replaceNode replaces a node that is running or lost for good.
func (injector *injector) replaceNode(ctx context.Context) error {
	// One spare node always remains, so that a node can be either added or drained.
	if len(injector.standbyNodes) == 0 || len(injector.removedNodes) == standbyNodeCount-1 {
		return injector.drainNode(ctx)
	}
	removed := injector.moveNode(&injector.activeNodes, &injector.removedNodes)
	added := injector.moveNode(&injector.standbyNodes, &injector.activeNodes)
	if injector.random.IntN(3) > 0 {
		if err := injector.injectFault(removed, actionEmptyDisk); err != nil {
			return err
		}
	}
	err := injector.changeNodes(ctx, "replace", strconv.FormatUint(removed.nodeID, 10), added.formatMember())
	if err == nil {
		err = injector.restoreCluster(ctx)
	}
	stopServers(syscall.SIGKILL, removed)
	return err
}
