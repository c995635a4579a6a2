package membership_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var runsEveryStall = flag.Bool("stalls", false, "run every stall with every kind of restart, which takes minutes")

// killNodes pauses all of the nodes first, so that none notices the end of another.
func (f *fixture) killNodes(nodeIDs ...int) {
	f.t.Helper()
	f.signalNodes(syscall.SIGSTOP, nodeIDs)
	for _, nodeID := range nodeIDs {
		f.requireSuccess(f.getNode(nodeID).Kill())
	}
}

func (f *fixture) signalNodes(signal syscall.Signal, nodeIDs []int) {
	f.t.Helper()
	for _, nodeID := range nodeIDs {
		f.requireSuccess(f.getNode(nodeID).Signal(signal))
	}
}

func (f *fixture) startNodes(nodeIDs ...int) {
	f.t.Helper()
	for _, nodeID := range nodeIDs {
		f.requireSuccess(f.getNode(nodeID).Start())
	}
}

// waitForAbsence waits until every running replica has applied that exactly nodeIDs are absent.
func (f *fixture) waitForAbsence(nodeIDs ...uint64) {
	f.t.Helper()
	f.waitForStatus(func(status *pomonav1.GetStatusResponse) error {
		for _, group := range status.Groups {
			for _, replica := range group.Replicas {
				if group.LeaderNodeId == 0 || replica.Reachable && !slices.Equal(replica.AbsentNodeIds, nodeIDs) {
					return fmt.Errorf("group is %v, expected a leader and the absent nodes %v", group, nodeIDs)
				}
			}
		}
		return nil
	})
}

func TestMajorityResumesAfterACrashWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 0)
	f.killNodes(3)
	f.waitForAbsence(3)
	for _, nodeIDs := range [][]int{{2}, {1, 2}} {
		f.killNodes(nodeIDs...)
		f.startNodes(nodeIDs...)
		f.waitForCommits()
	}

	// An absent node cannot take the place of one that is lost before it returns, until the operator excuses that one.
	f.killNodes(2)
	f.startNodes(3)
	f.waitForStatus(func(status *pomonav1.GetStatusResponse) error {
		if len(status.Nodes) != 3 || !status.Nodes[2].Reachable {
			return fmt.Errorf("nodes are %v, expected node 3 to answer", status.Nodes)
		}
		return nil
	})
	f.checkCommand(1, "run 'pomona node excuse 2 --fenced'", "status")
	f.checkCommand(0, "Nodes [1 3] excuse", "node", "excuse", "2", "--fenced")
	f.waitForAbsence(2)
	f.checkCharges()
}

// No rule lets both of these histories resume unattended: see proof 3 in journal/absent-voters.md.
func TestTwoAbsentNodesAllowRestartsAndReplaceALostNodeAfterItsExcuse(t *testing.T) {
	t.Parallel()
	f := startConfiguredFixture(t, localcluster.Topology{LedgerNodeCount: 5, ReplicaCount: 5}, nil)
	f.killNodes(4, 5)
	f.waitForAbsence(4, 5)
	f.killNodes(2, 3)
	f.startNodes(2, 3)
	f.waitForCommits()

	f.killNodes(1)
	f.startNodes(4, 5)
	f.waitForStatus(func(status *pomonav1.GetStatusResponse) error {
		if len(status.Nodes) != 5 || !status.Nodes[3].Reachable || !status.Nodes[4].Reachable {
			return fmt.Errorf("nodes are %v, expected nodes 4 and 5 to answer", status.Nodes)
		}
		return nil
	})
	f.checkCommand(1, "run 'pomona node excuse 1 --fenced'", "status")
	f.checkCommand(0, "Nodes [2 3 4 5] excuse", "node", "excuse", "1", "--fenced")
	f.waitForAbsence(1)
	f.checkCharges()
}

func TestDeadNodeIsReplacedUnattended(t *testing.T) {
	t.Parallel()
	for name, topology := range map[string]localcluster.Topology{"standby": {StandbyNodeCount: 1}, "spare": {LedgerNodeCount: 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startConfiguredFixture(t, topology, func(*localcluster.Process) string { return "replace_after_s = 6" })
			f.killNodes(3)
			f.waitForReplicas(1, 2, 4)
			f.waitForStatus(func(status *pomonav1.GetStatusResponse) error {
				if state := status.Nodes[2].State; state != pomonav1.NodeState_NODE_STATE_DRAINING {
					return fmt.Errorf("node 3 is %v, expected it to be drained", state)
				}
				return nil
			})
			f.checkCommand(1, "start it and run 'pomona node add', or run 'pomona node remove 3'", "status")
			// Every quorum now needs node 4.
			f.killNodes(1)
			f.checkCharges()
		})
	}
}

// stall is a history of five nodes: the last downCount go down, and then the first restartCount restart.
type stall struct {
	downCount, restartCount int
	isClean                 bool
}

// restartKind is the rest of a history.
type restartKind struct {
	// delay separates the two events. If it is a minute, the first nodes are paused, so they refuse no connection.
	delay                    time.Duration
	hasBootRecords, isReboot bool
	// lostDisks has "old" or "empty" for each of the first nodes that lose their disks.
	lostDisks  []string
	mustResume bool
}

func TestStallsEndUnattendedAndLoseNothing(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("boot records need Linux")
	}
	stalls := map[string]stall{
		"two_down_one_crashes": {2, 1, false}, "one_down_two_crash": {1, 2, false},
		"one_down_four_stop": {1, 4, true}, "one_down_four_crash": {1, 4, false},
	}
	for stallName, stall := range stalls {
		for kindName, kind := range map[string]restartKind{
			"after_5s":                        {delay: 5 * time.Second, mustResume: true},
			"at_once_with_boot_records":       {hasBootRecords: true, mustResume: true},
			"reboot_after_60s":                {delay: time.Minute, hasBootRecords: true, isReboot: true, mustResume: true},
			"old_disks_after_5s":              {delay: 5 * time.Second, lostDisks: []string{"old", "old"}, mustResume: true},
			"empty_disks_after_5s":            {delay: 5 * time.Second, lostDisks: []string{"empty", "empty"}, mustResume: true},
			"old_disks_at_once":               {lostDisks: []string{"old", "old"}},
			"old_and_empty_disk_at_once":      {lostDisks: []string{"old", "empty"}},
			"old_disks_at_once_with_records":  {hasBootRecords: true, lostDisks: []string{"old", "old"}},
			"empty_disk_at_once_with_records": {hasBootRecords: true, lostDisks: []string{"empty"}},
		} {
			if *runsEveryStall || stallName == "one_down_four_crash" && strings.Contains(kindName, "records") && !strings.HasPrefix(kindName, "empty") {
				t.Run(stallName+"/"+kindName, func(t *testing.T) {
					t.Parallel()
					runStall(t, stall, kind)
				})
			}
		}
	}
}

func runStall(t *testing.T, stall stall, kind restartKind) {
	var formatSetting func(*localcluster.Process) string
	memoryDirectory := testutil.Must(os.MkdirTemp("/dev/shm", "pomona-test-"))
	t.Cleanup(func() { _ = os.RemoveAll(memoryDirectory) })
	if kind.hasBootRecords {
		formatSetting = func(node *localcluster.Process) string {
			return fmt.Sprintf("same_boot_directory = %q", filepath.Join(memoryDirectory, node.Name))
		}
	}
	f := startConfiguredFixture(t, localcluster.Topology{LedgerNodeCount: 5, ReplicaCount: 5}, formatSetting)
	nodeIDs, copyDirectory := []int{1, 2, 3, 4, 5}, t.TempDir()
	downIDs, restartedIDs := nodeIDs[5-stall.downCount:], nodeIDs[:stall.restartCount]
	lostDisks := kind.lostDisks[:min(len(kind.lostDisks), stall.restartCount)]
	for index, disk := range lostDisks {
		if node := f.getNode(index + 1); disk == "old" {
			f.requireSuccess(node.Pause())
			f.requireSuccess(os.CopyFS(filepath.Join(copyDirectory, node.Name), os.DirFS(node.DataDirectory)))
			f.requireSuccess(node.Signal(syscall.SIGCONT))
		}
	}
	// Two nodes that keep their disks miss the last commits, once their connections have timed out.
	var laggingIDs []int
	if len(lostDisks) > 0 {
		laggingIDs = nodeIDs[3-stall.downCount : 5-stall.downCount]
		f.signalNodes(syscall.SIGSTOP, laggingIDs)
		time.Sleep(6 * time.Second)
		f.waitForCommits()
	}
	f.signalNodes(syscall.SIGSTOP, downIDs)
	if kind.delay == 0 && !stall.isClean {
		f.signalNodes(syscall.SIGSTOP, restartedIDs)
	}
	if kind.delay < time.Minute {
		f.killNodes(downIDs...)
	}
	f.signalNodes(syscall.SIGCONT, slices.DeleteFunc(slices.Clone(laggingIDs), func(nodeID int) bool {
		return kind.delay == 0 && !stall.isClean && slices.Contains(restartedIDs, nodeID)
	}))
	time.Sleep(kind.delay)
	if stall.isClean {
		var stops errgroup.Group
		for _, nodeID := range restartedIDs {
			stops.Go(f.getNode(nodeID).Stop)
		}
		f.requireSuccess(stops.Wait())
	} else {
		f.killNodes(restartedIDs...)
	}
	for index, nodeID := range restartedIDs {
		node := f.getNode(nodeID)
		if kind.isReboot {
			f.requireSuccess(os.RemoveAll(filepath.Join(memoryDirectory, node.Name)))
		}
		if index < len(lostDisks) {
			f.requireSuccess(os.RemoveAll(node.DataDirectory))
			if lostDisks[index] == "old" {
				f.requireSuccess(os.Rename(filepath.Join(copyDirectory, node.Name), node.DataDirectory))
			}
		}
	}
	startTime := time.Now()
	f.startNodes(restartedIDs...)
	if kind.mustResume {
		f.waitForCommits()
		t.Logf("every worker committed again %v after the restart", time.Since(startTime).Round(100*time.Millisecond))
	} else {
		// A group that wrongly resumed would lose commits meanwhile.
		time.Sleep(5 * time.Second)
	}
	if kind.delay == time.Minute {
		f.killNodes(downIDs...)
	}
	f.startNodes(downIDs...)
	f.checkCharges()
	f.waitForAbsence()
}
