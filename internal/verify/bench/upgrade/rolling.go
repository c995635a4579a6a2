package upgrade

import (
	"context"
	"fmt"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
)

// These steps start from version 2 or later, which works together with this binary.

// rollProcesses replaces one process at a time, and requires rounds after each.
func (run *stepRun) rollProcesses(binaryPath string, processes ...*localcluster.Process) {
	for _, process := range processes {
		run.installBinary(binaryPath, process)
		run.waitForRounds()
	}
}

func (run *stepRun) rollLedger() {
	run.rollProcesses(run.newBinary, run.LedgerNodes...)
	run.waitUntil("the cluster version has risen", func(ctx context.Context) error {
		layout, err := run.ledger.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
		if err == nil && layout.ClusterVersion != clusterversion.Current {
			return fmt.Errorf("cluster_version is %d, expected %d", layout.ClusterVersion, clusterversion.Current)
		}
		return err
	})
	run.waitForEachStudy()
}

func (run *stepRun) rollAggregators() { run.rollProcesses(run.newBinary, run.Aggregators...) }

// rollLedgerBack upgrades every node but the last, and returns them to the old binary with their disks.
func (run *stepRun) rollLedgerBack() {
	nodes := run.LedgerNodes[:len(run.LedgerNodes)-1]
	run.rollProcesses(run.newBinary, nodes...)
	run.rollProcesses(run.oldBinary, nodes...)
}

// rollLedgerBackAfterRise follows rollLedger. The old binary must refuse a node's directory, and leave it usable.
func (run *stepRun) rollLedgerBackAfterRise() {
	node := run.LedgerNodes[0]
	run.expectDiskRefusal(node, compileWithVersion(`is at cluster version %d, and this binary has version`))
	node.SetBinaryPath(run.newBinary)
	run.runAction(node.Start)
	run.waitForRounds()
}
