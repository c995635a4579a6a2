package membership_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestReplaceLostNodeUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.requireSuccess(f.getNode(3).Kill())
	f.checkCommand(1, "2 nodes would stay active", "node", "remove", "3")
	f.checkCommand(2, "expected ID=HOST:PORT", "node", "replace", "3", "4")
	f.checkCommand(1, "expected HOST:PORT", "node", "replace", "3", "4=localhost")
	f.checkCommand(0, "The replicas have moved.", "node", "replace", "3", f.formatNode(4))
	f.waitForReplicas(1, 2, 4)

	f.waitForStatus(func(status *pomonav1.GetStatusResponse) error {
		leaderID := status.Groups[0].LeaderNodeId
		if leaderID == 0 || slices.ContainsFunc(status.Groups, func(group *pomonav1.GroupStatus) bool { return group.LeaderNodeId != leaderID }) {
			return errors.New("the groups have the same voters, expected one node to lead them all")
		}
		return nil
	})

	// The old node deletes its replicas if it returns, and cannot join again.
	f.requireSuccess(f.getNode(3).Start())
	testutil.WaitUntil(t, "node 3 has deleted its replicas", func() bool {
		return strings.Count(string(testutil.Must(os.ReadFile(f.getNode(3).LogPath))), "deleting a replica") == 5
	})
	f.checkCommand(1, "its ID cannot be used again", "node", "add", f.formatNode(3))

	// Every quorum now needs the new node.
	f.requireSuccess(f.getNode(1).Kill())
	f.checkCharges()
}

func TestExcuseLostNodeAfterPowerLoss(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.checkCommand(1, "expected a node that will never run again", "node", "excuse", "3", "--fenced")
	f.killNodes(1, 2, 3)
	f.startNodes(1, 2)
	f.waitForStatus(func(status *pomonav1.GetStatusResponse) error {
		for _, group := range status.Groups {
			if !slices.Equal(group.Replicas[0].AwaitedNodeIds, []uint64{3}) ||
				!slices.Equal(group.Replicas[1].AwaitedNodeIds, []uint64{3}) {
				return fmt.Errorf("group is %v, expected two replicas that await node 3", group)
			}
		}
		return nil
	})
	f.checkCommand(1, "The replica of shard 1 on node 2 is recovering, and awaits nodes [3].", "status")
	f.checkCommand(1, "run 'pomona node excuse 3 --fenced'", "status")
	f.checkCommand(2, "--fenced is not set", "node", "excuse", "3")

	// Node 2 misses the excuse, and node 1 restarts before it can pass it on.
	f.killNodes(2, 4)
	f.checkCommand(0, "Nodes [1] excuse", "node", "excuse", "3", "--fenced")
	f.killNodes(1)
	f.startNodes(1, 2, 4)
	f.waitForCommits()
	f.checkCommand(0, "The replicas have moved.", "node", "replace", "3", f.formatNode(4))
	f.waitForReplicas(1, 2, 4)
	f.checkCharges()
}

func TestNodesWithOldAndEmptyDisksFindTheirGroups(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	node, oldDisk := f.getNode(1), filepath.Join(t.TempDir(), "old")
	f.requireSuccess(node.Stop())
	f.requireSuccess(os.CopyFS(oldDisk, os.DirFS(node.DataDirectory)))
	f.requireSuccess(node.Start())
	f.waitForReplicas(1, 2, 3)
	f.checkCommand(0, "The replicas have moved.", "node", "add", f.formatNode(4), f.formatNode(5), f.formatNode(6))
	f.waitForReplicas(1, 2, 3, 4, 5, 6)

	f.requireSuccess(node.Kill())
	f.requireSuccess(os.RemoveAll(node.DataDirectory))
	f.requireSuccess(os.CopyFS(node.DataDirectory, os.DirFS(oldDisk)))
	f.requireSuccess(node.Start())
	f.waitForReplicas(1, 2, 3, 4, 5, 6)

	f.requireSuccess(f.getNode(5).Kill())
	f.requireSuccess(os.RemoveAll(f.getNode(5).DataDirectory))
	f.requireSuccess(f.getNode(5).Start())
	f.waitForReplicas(1, 2, 3, 4, 5, 6)

	// The client knows the remaining nodes only from the ledger's answers.
	f.checkCommand(0, "draining", "node", "drain", "1", "2", "3")
	f.waitForReplicas(4, 5, 6)
	f.waitForCommits()
	for nodeID := 1; nodeID <= 3; nodeID++ {
		f.requireSuccess(f.getNode(nodeID).Kill())
	}
	f.checkCharges()
}

func TestRebalancingSurvivesCrashes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	f.checkCommand(0, "recorded", "node", "add", f.formatNode(4), f.formatNode(5), f.formatNode(6), "--wait", "0s")
	f.checkCommand(0, "recorded", "node", "remove", "1", "2", "--wait", "0s")
	random := rand.New(rand.NewPCG(1, 2))
	for crashCount := range 12 {
		time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
		crashed := f.LedgerNodes[crashCount%6:][:1]
		if crashCount%5 == 4 {
			crashed = f.LedgerNodes
		}
		for _, node := range crashed {
			f.requireSuccess(node.Kill())
		}
		for _, node := range crashed {
			f.requireSuccess(node.Start())
		}
	}
	f.waitForReplicas(3, 4, 5, 6)
	f.checkCharges()
}

func TestMoveToLostNodeIsRedirected(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	f.checkCommand(0, "recorded", "node", "replace", "3", f.formatNode(4), "--wait", "0s")
	f.requireSuccess(f.getNode(4).Kill())
	f.checkCommand(0, "The replicas have moved.", "node", "replace", "4", f.formatNode(5))
	f.waitForReplicas(1, 2, 5)
	f.checkCharges()
}

func TestLeaderHandsOverAtShutdown(t *testing.T) {
	f := startFixture(t, 0)
	leaderID := testutil.Must(f.ledger.GetStatus(t.Context(), &pomonav1.GetStatusRequest{})).Groups[0].LeaderNodeId
	leader := f.getNode(int(leaderID))
	logLength := len(testutil.Must(os.ReadFile(leader.LogPath)))
	f.requireSuccess(leader.Stop())
	// Without a handover, the node would never learn of its successor.
	if log := string(testutil.Must(os.ReadFile(leader.LogPath))[logLength:]); !strings.Contains(log, "leadership handed over") {
		t.Errorf("node %d logged no handover:\n%s", leaderID, log)
	}
	f.checkCharges()
}
