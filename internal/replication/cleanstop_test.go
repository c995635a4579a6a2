package replication_test

import (
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger"
)

// The tests of a whole ledger extend these timeouts, because they run on the wall clock.
func TestCleanStopEndsWithinTheLedgersTimeouts(t *testing.T) {
	t.Parallel()
	runOnFakeClock(t, 3, smallLimits, func(t *testing.T, cluster *testCluster) {
		checkWait := func(name string, waitForPeers func(timeout time.Duration), timeout time.Duration) {
			startTime := time.Now()
			if waitForPeers(timeout); time.Since(startTime) >= timeout {
				t.Errorf("%s reached its timeout of %v, expected it to finish earlier", name, timeout)
			}
		}
		for _, node := range cluster.nodes {
			node.sendDelay.Store(int64(20 * time.Millisecond))
		}
		cluster.crash(3)
		cluster.nodes[3].endpoint.closeServer()
		for nodeID := uint64(1); nodeID <= 2; nodeID++ {
			cluster.writeKeys(int(nodeID)-1, int(nodeID))
			host := cluster.getHost(nodeID)
			checkWait("WaitForAbsences", host.WaitForAbsences, ledger.AbsenceTimeout)
			checkWait("AnnounceStop", host.AnnounceStop, ledger.AnnouncementTimeout)
			cluster.stop(nodeID)
			cluster.start(nodeID)
			cluster.checkKeys(int(nodeID))
		}
	})
}
