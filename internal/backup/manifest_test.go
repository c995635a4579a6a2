package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRestoreWithAnEarlierManifestFileKeepsRevocations(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, localcluster.Topology{
		LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: localcluster.NoAggregators,
	})
	first, path := cluster.Deployment.GetManifest(), filepath.Join(cluster.Directory, "manifest.json")
	second := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))
	testutil.Must(cluster.operator.PublishManifest(t.Context(), &pomonav1.PublishManifestRequest{Manifest: second.EncodeJSON()}))
	cluster.createBackup()
	cluster.killProcesses(append(cluster.LedgerNodes, cluster.Trustees...)...)
	cluster.operator.Close()
	cluster.hospital.Close()
	cluster.eraseDisks(cluster.LedgerNodes...)

	// Manifest 3 follows the backup, and only the operator has it.
	testutil.RequireNoError(t, cluster.Deployment.AdoptManifest(second))
	third := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/bob"))
	// The order matters, because the second restore starts from the first.
	for index, operatorFile := range [][]byte{first.EncodeJSON(), third.EncodeJSON()} {
		expectedSequence := uint64(index + 2)
		testutil.RequireNoError(t, os.WriteFile(path, operatorFile, 0o600))
		cluster.setRestoreID(cluster.LedgerNodes[0], testutil.Must(cluster.prepareRestore("--unrecorded-share=0.01")).RestoreID)
		testutil.RequireNoError(t, os.WriteFile(path, first.EncodeJSON(), 0o600))
		testutil.Must(cluster.runOnRepository("ledger-1", "restore", "apply"))
		if sequence := testutil.Must(config.ReadManifest(path)).Sequence; sequence != expectedSequence {
			t.Errorf("the restored node has manifest %d, expected %d", sequence, expectedSequence)
		}
		cluster.eraseDisks(cluster.LedgerNodes...)
	}
}

func TestRestoreKeepsARevocationOfTheGap(t *testing.T) {
	t.Parallel()
	// Either party's receipts suffice.
	for _, lostParty := range []string{"hospital-0", "_ledger-1"} {
		cluster := startFixture(t, singleNodeTopology)
		first, path := cluster.Deployment.GetManifest(), filepath.Join(cluster.Directory, "manifest.json")
		cluster.createBackup()
		second := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/ada"))
		testutil.Must(cluster.hospital.PublishManifest(t.Context(), &pomonav1.PublishManifestRequest{Manifest: second.EncodeJSON()}))
		cluster.killProcesses(cluster.Trustees...)
		cluster.destroyLedger()
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.Directory, "receipts", lostParty)))

		// The operator has a manifest file of its own, which no running process updates.
		var file config.File
		testutil.RequireNoError(t, config.DecodeTOML(testutil.Must(os.ReadFile(cluster.GetConfigPath("admin"))), &file))
		file.ManifestPath = path + ".operator"
		testutil.RequireNoError(t, os.WriteFile(file.ManifestPath, first.EncodeJSON(), 0o600))
		testutil.RequireNoError(t, os.WriteFile(cluster.GetConfigPath("admin"), testutil.Must(file.EncodeTOML()), 0o600))
		restoreID := testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID
		index := testutil.Must(cluster.openRepository().ReadIndex(t.Context(), restoreID))
		if sequence := testutil.Must(identity.ParseGzipManifest(index.Manifest)).Sequence; sequence != 2 {
			t.Errorf("without the receipts of %s, the restore has manifest %d, expected 2", lostParty, sequence)
		}
	}
}
