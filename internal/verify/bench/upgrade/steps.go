package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
)

// The refusals between version 1 and a later one.
var (
	diskRefusal          = regexp.MustCompile(`format version is 2, expected 1`)
	oldAggregatorRefusal = compileWithVersion(`aggregator/\S+ has version 1, but this ledger node has version %d`)
	oldNodeRefusal       = compileWithVersion(`ledger/\d+ has version 1, but this ledger node has version %d`)
	raftRefusal          = regexp.MustCompile(`pomona-raft/2.*expected.*pomona-raft/1`)
	newAggregatorRefusal = compileWithVersion(`the cluster has version 1, and this aggregator needs version %d`)
)

// compileWithVersion compiles pattern with this binary's cluster version in place of its %d.
func compileWithVersion(pattern string) *regexp.Regexp {
	return regexp.MustCompile(fmt.Sprintf(pattern, clusterversion.Current))
}

var steps = map[string]func(*stepRun){
	"together":       (*stepRun).upgradeTogether,
	"crash":          (*stepRun).upgradeAfterCrash,
	"hospitals":      (*stepRun).upgradeHospitals,
	"aggregators":    (*stepRun).upgradeAggregators,
	"ledger":         (*stepRun).upgradeLedgerOneAtATime,
	"rollback-early": (*stepRun).rollBackBeforeRise,
	"rollback-late":  (*stepRun).rollBackAfterRise,

	"rolling-ledger":      (*stepRun).rollLedger,
	"rolling-aggregators": (*stepRun).rollAggregators,
	"rolling-back":        (*stepRun).rollLedgerBack,
	"rolling-back-late":   (*stepRun).rollLedgerBackAfterRise,
}

// upgradeTogether is the runbook's procedure.
func (run *stepRun) upgradeTogether() {
	run.stopProcesses((*localcluster.Process).Stop, run.Aggregators...)
	run.installBinary(run.newBinary, slices.Concat(run.LedgerNodes, run.Aggregators)...)
	run.waitForRounds()
}

// upgradeAfterCrash leaves open attempts and uncommitted log entries to the new release.
func (run *stepRun) upgradeAfterCrash() {
	run.stopProcesses((*localcluster.Process).Kill, slices.Concat(run.LedgerNodes, run.Aggregators)...)
	run.upgradeTogether()
}

func (run *stepRun) upgradeHospitals() {
	run.installBinary(run.newBinary, slices.Concat(run.Trustees, run.Relays)...)
	if run.isUpgraded(run.LedgerNodes) == run.isUpgraded(run.Aggregators) {
		run.waitForRounds()
	}
}

func (run *stepRun) upgradeAggregators() {
	install := func() { run.installBinary(run.newBinary, run.Aggregators...) }
	if !run.isUpgraded(run.LedgerNodes) {
		run.expectLog(run.Aggregators[0], newAggregatorRefusal, install)
		return
	}
	install()
	run.waitForRounds()
}

// upgradeFirstNode expects the node and its peers to refuse each other, and the peers to carry on without it.
func (run *stepRun) upgradeFirstNode() {
	node := run.LedgerNodes[0]
	run.expectLog(node, oldNodeRefusal, func() {
		run.expectLog(node, raftRefusal, func() { run.installBinary(run.newBinary, node) })
	})
	if !run.isUpgraded(run.Aggregators) {
		run.waitForEachStudy()
	}
}

func (run *stepRun) upgradeLedgerOneAtATime() {
	run.upgradeFirstNode()
	install := func() {
		for _, node := range run.LedgerNodes[1:] {
			run.expectLog(node, regexp.MustCompile(`is listening`), func() { run.installBinary(run.newBinary, node) })
		}
	}
	if !run.isUpgraded(run.Aggregators) {
		run.expectLog(run.LedgerNodes[len(run.LedgerNodes)-1], oldAggregatorRefusal, install)
		return
	}
	install()
	run.waitForRounds()
}

// expectDiskRefusal starts the old binary on a directory that the new one has used, and waits for its exit.
func (run *stepRun) expectDiskRefusal(node *localcluster.Process, refusal *regexp.Regexp) {
	run.expectLog(node, refusal, func() { run.installBinary(run.oldBinary, node) })
	run.waitUntil(node.Name+" has exited", func(context.Context) error {
		if node.CheckFailure() == nil {
			return errors.New("it is running")
		}
		return nil
	})
}

// rollBackBeforeRise upgrades one node, and returns it to the old cluster with an empty disk.
func (run *stepRun) rollBackBeforeRise() {
	node := run.LedgerNodes[0]
	run.upgradeFirstNode()
	run.expectDiskRefusal(node, diskRefusal)
	run.runAction(func() error { return errors.Join(os.RemoveAll(node.DataDirectory), node.Start()) })
	run.waitForRounds()
}

// rollBackAfterRise upgrades the cluster, and then tries the old binary on one node's current disk, on an empty
// one and on a copy from before the upgrade, and as an aggregator.
func (run *stepRun) rollBackAfterRise() {
	node, aggregator := run.LedgerNodes[0], run.Aggregators[0]
	backupDirectory := node.DataDirectory + ".backup"
	run.stopProcesses((*localcluster.Process).Stop, node)
	run.runAction(func() error { return os.CopyFS(backupDirectory, os.DirFS(node.DataDirectory)) })
	run.upgradeTogether()

	run.expectDiskRefusal(node, diskRefusal)
	run.runAction(func() error { return os.RemoveAll(node.DataDirectory) })
	// Without a placement the node only polls its peers, and version 1 does not log a failed poll.
	run.expectLog(run.LedgerNodes[1], oldNodeRefusal, func() { run.runAction(node.Start) })

	run.stopProcesses((*localcluster.Process).Stop, node)
	run.runAction(func() error {
		return errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(backupDirectory, node.DataDirectory))
	})
	run.expectLog(node, oldNodeRefusal, func() { run.runAction(node.Start) })
	run.expectLog(aggregator, oldAggregatorRefusal, func() { run.installBinary(run.oldBinary, aggregator) })
	run.waitForEachStudy()

	run.installBinary(run.newBinary, node, aggregator)
	run.waitForRounds()
}
