package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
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
	cluster.killProcesses(append(cluster.LedgerNodes, cluster.Trustees...)...)
	cluster.operator.Close()
	cluster.hospital.Close()
	cluster.eraseDisks(cluster.LedgerNodes...)

	// Manifest 3 follows the loss, and only the operator has it.
	testutil.RequireNoError(t, cluster.Deployment.AdoptManifest(second))
	third := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.RevokePrincipal("researcher/bob"))
	// The order matters, because the second restore starts from the first.
	for index, operatorFile := range [][]byte{first.EncodeJSON(), third.EncodeJSON()} {
		expectedSequence := uint64(index + 2)
		testutil.RequireNoError(t, os.WriteFile(path, operatorFile, 0o600))
		testutil.Must(cluster.prepareRestore())
		testutil.RequireNoError(t, os.WriteFile(path, first.EncodeJSON(), 0o600))
		testutil.RequireNoError(t, cluster.applyRestore(cluster.LedgerNodes[0]))
		if sequence := testutil.Must(config.ReadManifest(path)).Sequence; sequence != expectedSequence {
			t.Errorf("the restored node has manifest %d, expected %d", sequence, expectedSequence)
		}
		cluster.eraseDisks(cluster.LedgerNodes...)
	}
}
