package ledger_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestOutageOfTheArchiveFinishesAReservedRoundAndOpensNone(t *testing.T) {
	t.Parallel()
	const parameterCount = 1000
	f := startFixture(t, smallTopology)
	defer f.startStudy(newStudyRequest("study", parameterCount))()
	attempt := f.openAttempt("study", 1)
	f.reserveAttempt(attempt, f.indexes...)

	path := filepath.Join(filepath.Dir(f.Configs[0].Path), "archive")
	controlPath := filepath.Join(path, "control")
	testutil.RequireNoError(t, os.Rename(controlPath, controlPath+".absent"))
	commit, release := newCommitRequest(attempt, parameterCount), newReleaseRequest(attempt, parameterCount)
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, commit))
	testutil.Must(f.aggregator.ReleaseModel(f.ctx, release))
	f.waitUntilSettled()
	ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
	defer cancel()
	_, err := f.aggregator.OpenAttempt(ctx, &pomonav1.OpenAttemptRequest{Study: "study", Incarnation: incarnation, RequestId: 2})
	checkError(t, err, apierror.Unavailable, archiver.ErrUnavailable.Error())

	testutil.RequireNoError(t, os.Rename(controlPath+".absent", controlPath))
	f.openAttempt("study", 3)
	source := archive.Archive{Key: testutil.Must(archiver.LoadKey(f.Configs[0])), Locations: testutil.Must(archive.OpenLocations(path))}
	testutil.WaitUntil(t, "the archive has the model", func() bool { return len(testutil.Must(source.ListModelVersions(f.ctx, "study"))) > 0 })
	if model := testutil.Must(source.ReadModel(f.ctx, "study", 1)); !bytes.Equal(model.Weights, release.Weights) ||
		!bytes.Equal(model.OptimizerState, release.OptimizerState) {
		t.Errorf("the archived model has %d bytes of weights and the state %q, expected the release's", len(model.Weights), model.OptimizerState)
	}
	var log []byte
	groupID := uint32(sharding.Layout{DecisionGroupCount: smallTopology.DecisionGroupCount}.HashName("study"))
	snapshotIndex := testutil.Must(source.ListSnapshots(f.ctx))[groupID][0].Index
	testutil.Must(source.ReplayLog(f.ctx, map[uint32]uint64{groupID: snapshotIndex}, func(_ uint32, entry archive.Entry) error {
		log = append(log, bytes.Join(entry.Commands, nil)...)
		return nil
	}))
	checkEqual(t, "whether the log has the survivors, the masked sum and the weights",
		[]bool{bytes.Contains(log, []byte(commit.Survivors[0])), bytes.Contains(log, commit.SealedSum.MaskedSum), bytes.Contains(log, release.Weights)},
		[]bool{true, false, false})
}

// A shard forgets the key of a charge once a settlement says that its decision is archived.
func TestSettlementsReportOnlyArchivedDecisions(t *testing.T) {
	t.Parallel()
	const outageCount = 3
	f := startFixture(t, localcluster.Topology{LedgerNodeCount: 1, ReplicaCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	var transactionCount uint64
	settleTransaction := func() {
		transactionCount++
		request := newReserveRequest(fmt.Sprint("key-", transactionCount), selectIndexes(f.indexes[0]))
		// The cost is far below the unarchived share.
		request.Mechanism.NoiseMultiplier = 10_000
		testutil.Must(f.hospital.ReserveBudget(f.ctx, request))
		testutil.Must(f.hospital.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: request.Key}))
		f.waitUntilSettled()
	}
	path, shardID := filepath.Join(filepath.Dir(f.Configs[0].Path), "archive"), uint32(sharding.MakeShardID(0))
	source := archive.Archive{Key: testutil.Must(archiver.LoadKey(f.Configs[0])), Locations: testutil.Must(archive.OpenLocations(path))}
	snapshotIndex := testutil.Must(source.ListSnapshots(f.ctx))[shardID][0].Index

	settleTransaction()
	controlPath := filepath.Join(path, "control")
	testutil.RequireNoError(t, os.Rename(controlPath, controlPath+".absent"))
	for range outageCount {
		settleTransaction()
	}
	testutil.RequireNoError(t, os.Rename(controlPath+".absent", controlPath))

	// Only the charges count, because an expired grant is a decision too.
	var charges []*statev1.Settle
	testutil.WaitUntil(t, "a settlement reports the outage's decisions as archived", func() bool {
		settleTransaction()
		charges = nil
		testutil.Must(source.ReplayLog(f.ctx, map[uint32]uint64{shardID: snapshotIndex}, func(_ uint32, entry archive.Entry) error {
			for _, encoded := range entry.Commands {
				if command := new(statev1.ShardCommand); proto.Unmarshal(encoded, command) == nil && slices.ContainsFunc(command.GetSettle().GetDecisions(),
					func(decision *statev1.ShardDecision) bool { return len(decision.CostUnits) > 0 }) {
					charges = append(charges, command.GetSettle())
				}
			}
			return nil
		}))
		return len(charges) > outageCount && charges[len(charges)-1].GetArchivedPosition() > charges[outageCount].FirstPosition
	})
	outagePosition := charges[1].FirstPosition + uint64(len(charges[1].Decisions)) - 1
	for _, settle := range charges[:1+outageCount] {
		if settle.ArchivedPosition == nil || *settle.ArchivedPosition > outagePosition {
			t.Errorf("the settlement is {%v}, expected an archived_position of at most %d", settle, outagePosition)
		}
	}
}
