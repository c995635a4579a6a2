package backup_test

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var trainingTopology = localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: 1}

func (cluster *fixture) listModels() []*pomonav1.ModelVersion {
	return testutil.Must(cluster.operator.ListModels(cluster.t.Context(), &pomonav1.ListModelsRequest{Study: studyName})).Models
}

func TestRestoreKeepsAVersionWhosePinWasJustAcknowledged(t *testing.T) {
	t.Parallel()
	// The second location takes segments, and no pinned version.
	faultyLocation := t.TempDir()
	cluster := startFixture(t, trainingTopology, t.TempDir(), faultyLocation)
	cluster.waitForCompleteArchive()
	cluster.startTraining()
	// The first version of a running study is archived as its latest, and the next one a minute later.
	testutil.WaitUntil(t, "the study has two versions", func() bool { return cluster.getStudy().LatestVersion >= 2 })
	version := cluster.getStudy().LatestVersion
	testutil.RequireNoError(t, os.Symlink("absent", filepath.Join(faultyLocation, "pinned-0")))
	testutil.Must(cluster.operator.PinModel(t.Context(), &pomonav1.PinModelRequest{Study: studyName, Version: version, Pinned: true}))
	cluster.restoreLedger()

	if models := cluster.listModels(); !slices.ContainsFunc(models, func(model *pomonav1.ModelVersion) bool {
		return model.Version == version && model.Pinned
	}) {
		t.Errorf("the restored ledger has %v, expected version %d, pinned", models, version)
	}
}

func TestRestoreKeepsTheFiguresThatWereShown(t *testing.T) {
	t.Parallel()
	for name, readVersion := range map[string]func(*fixture) *pomonav1.ModelVersion{
		"list": func(cluster *fixture) *pomonav1.ModelVersion {
			return slices.MaxFunc(cluster.listModels(), compareVersions)
		},
		"download": func(cluster *fixture) *pomonav1.ModelVersion {
			return testutil.Must(cluster.operator.DownloadModel(cluster.t.Context(), studyName, nil)).Model
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startFixture(t, trainingTopology)
			cluster.waitForCompleteArchive()
			cluster.runEvaluations(2)
			expected := readVersion(cluster)
			cluster.restoreLedger()
			if restored := readVersion(cluster); expected.Evaluation == nil || !proto.Equal(restored, expected) {
				t.Errorf("the restored ledger has {%v}, expected {%v}, with its figures", restored, expected)
			}
		})
	}
}

func compareVersions(first, second *pomonav1.ModelVersion) int {
	return cmp.Compare(first.Version, second.Version)
}

func TestResultsAreReadableWhileNoLocationWorks(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, trainingTopology)
	cluster.runEvaluations(1)
	testutil.RequireNoError(t, os.Rename(cluster.GetArchivePath(), cluster.GetArchivePath()+".unmounted"))
	testutil.Must(cluster.operator.FetchEvaluationReport(t.Context(), studyName, 1))
}

func TestPinnedVersionThatNoLocationHasIsNamed(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, trainingTopology)
	cluster.waitForCompleteArchive()
	cluster.startTraining()
	testutil.WaitUntil(t, "the study has a version", func() bool { return cluster.getStudy().LatestVersion >= 1 })
	version := cluster.getStudy().LatestVersion
	testutil.Must(cluster.operator.PinModel(t.Context(), &pomonav1.PinModelRequest{Study: studyName, Version: version, Pinned: true}))
	cluster.destroyLedger()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.GetArchivePath(), "models-0")))
	path := listMatches(t, cluster.GetArchivePath(), "pinned-0/[0-9a-f]*")[0]
	testutil.RequireNoError(t, os.Truncate(path, 100))
	if _, err := cluster.runCommand("ledger-1", "backup", "verify"); err == nil || strings.Contains(err.Error(), "would lose nothing") {
		t.Errorf("error is %v with a damaged pinned version, expected its loss", err)
	}
	testutil.RequireNoError(t, os.Remove(path))
	if report := testutil.Must(cluster.prepareRestore()); !slices.Equal(report.LostPinnedVersions[studyName], []uint64{version}) {
		t.Errorf("report is %+v, expected the loss of version %d", report, version)
	}
	_, err := cluster.runCommand("ledger-1", "backup", "verify")
	testutil.RequireErrorText(t, err, "no location has the pinned version")
}
