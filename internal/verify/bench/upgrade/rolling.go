package upgrade

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
)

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
	refusal := regexp.MustCompile(fmt.Sprintf(`is at cluster version %d, and this binary has version`, clusterversion.Current))
	run.expectLog(node, refusal, func() { run.installBinary(run.oldBinary, node) })
	run.waitUntil(node.Name+" has exited", func(context.Context) error {
		if node.CheckFailure() == nil {
			return errors.New("it is running")
		}
		return nil
	})
	node.SetBinaryPath(run.newBinary)
	run.runAction(node.Start)
	run.waitForRounds()
}
