package fault

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// The models of the subtests. An odd one is in the isolated decision group.
const (
	shardModel, otherGroupModel = 0, 2
	lostGroupModel              = 1
	orphanModel                 = 4
	afterCommitModel            = 6
	afterUnmaskModel            = 8
	diskModel                   = 10
)

// TestPromisesUnderFaults waits for states and asserts no duration; the fault workloads measure those.
func TestPromisesUnderFaults(t *testing.T) {
	fixture := startFixture(t, []workload.Fault{
		{
			Target:  workload.Target{Kind: workload.TargetAggregator, Index: afterCommitModel},
			Action:  workload.ActionKill,
			Trigger: workload.TriggerAfterCommit,
		},
		{
			Target:  workload.Target{Kind: workload.TargetAggregator, Index: afterUnmaskModel},
			Action:  workload.ActionKill,
			Trigger: workload.TriggerAfterUnmask,
		},
		// This one never fires. It puts every connection through the proxy, and fsync under supervision.
		{Target: workload.Target{Kind: workload.TargetLedgerLeader}, Action: workload.ActionSlow, Trigger: workload.TriggerAfterAdmission},
	})
	t.Run("shard partition", fixture.testShardPartition)
	t.Run("decision group loss", fixture.testDecisionGroupLoss)
	t.Run("slow node and old disk", fixture.testSlowNodeAndOldDisk)
	t.Run("aggregator and leader crash", fixture.testOrphanReservation)
	t.Run("crash after commit", func(t *testing.T) { fixture.testCrashBeforeRelease(t, 0, 1) })
	t.Run("crash after unmask", func(t *testing.T) { fixture.testCrashBeforeRelease(t, 1, 2) })
}

// The round in flight charges the patients of both shards, and the next one only the reachable shard's.
func (fixture *fixture) testShardPartition(t *testing.T) {
	study := fixture.createStudy(t, shardModel)
	updates := study.joinRound()
	endFault := fixture.beginFault(t, workload.TargetLedgerShard, isolatedGroup, workload.ActionPartition)
	study.sendUploads(updates)
	firstUnits := study.waitForRelease(1, 1)
	study.sendUploads(study.joinRound())
	secondUnits := study.waitForRelease(2, 1)
	endFault()
	study.waitForSpend(firstUnits+secondUnits, firstUnits)
}

func (fixture *fixture) testDecisionGroupLoss(t *testing.T) {
	lost, other := fixture.createStudy(t, lostGroupModel), fixture.createStudy(t, otherGroupModel)
	lost.sendUploads(lost.joinRound())
	lostUnits := lost.waitForRelease(1, 1)
	endFault := fixture.beginFault(t, workload.TargetDecisionGroup, lostGroupModel, workload.ActionKill)
	other.sendUploads(other.joinRound())
	otherUnits := other.waitForRelease(1, 1)
	other.waitForSpend(otherUnits, otherUnits)
	endFault()
	lost.waitForRelease(1, 1)
	lost.waitForSpend(lostUnits, lostUnits)
}

// Every replica's copy predates the round, so the restored leader has lost an acknowledged charge.
func (fixture *fixture) testSlowNodeAndOldDisk(t *testing.T) {
	study := fixture.createStudy(t, diskModel)
	testutil.RequireNoError(t, fixture.copyDisks(
		&injection{Fault: workload.Fault{Target: workload.Target{Kind: workload.TargetLedgerLeader, Index: replicatedGroup}}}))
	updates := study.joinRound()
	endFault := fixture.beginFault(t, workload.TargetLedgerFollower, replicatedGroup, workload.ActionSlow)
	study.sendUploads(updates)
	costUnits := study.waitForRelease(1, 1)
	fixture.waitUntil(t, func() error {
		if !slices.ContainsFunc(
			fixture.nodes, func(node *node) bool { return node.syncSupervisor != nil && node.syncSupervisor.GetDelayedCount() > 0 },
		) {
			return errors.New("no fsync was delayed")
		}
		return nil
	})
	endFault()
	fixture.beginFault(t, workload.TargetLedgerLeader, replicatedGroup, workload.ActionOldDisk)()
	testutil.RequireNoError(t, fixture.environment.Cluster.WaitUntilReady(fixture.ctx))
	study.waitForSpend(costUnits, costUnits)
}

func (fixture *fixture) testOrphanReservation(t *testing.T) {
	study := fixture.createStudy(t, orphanModel)
	study.joinRound()
	fixture.beginFault(t, workload.TargetAggregator, orphanModel, workload.ActionKill)
	fixture.beginFault(t, workload.TargetDecisionLeader, orphanModel, workload.ActionKill)
	// The attempt's own deadline is beyond testTimeout, so only the lease can end it.
	study.waitForState(1, 1, pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED)
	study.waitForSpend(0, 0)
}

func (fixture *fixture) testCrashBeforeRelease(t *testing.T, faultIndex, expectedUnmaskCount int) {
	cluster := fixture.environment.Cluster
	testutil.RequireNoError(t, cluster.WaitUntilReady(fixture.ctx))
	study := fixture.createStudy(t, fixture.definition.Faults[faultIndex].Target.Index)
	study.sendUploads(study.joinRound())
	costUnits := study.waitForRelease(1, 1)
	study.waitForSpend(costUnits, costUnits)
	if !fixture.environment.Log.ListFaults()[faultIndex].HasFired {
		t.Error("the fault did not fire")
	}
	// The successor unmasks the same commit, so the count shows where the crash landed.
	if count := countLogLines(t, cluster.Aggregators, "stage=unmask", "study="+study.approval.Study+" "); count != expectedUnmaskCount {
		t.Errorf("the round was unmasked %d times, expected %d", count, expectedUnmaskCount)
	}
}

func countLogLines(t *testing.T, processes []*localcluster.Process, firstText, secondText string) (count int) {
	for _, process := range processes {
		log, err := os.ReadFile(process.LogPath)
		testutil.RequireNoError(t, err)
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, firstText) && strings.Contains(line, secondText) {
				count++
			}
		}
	}
	return count
}
