package ledger_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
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
