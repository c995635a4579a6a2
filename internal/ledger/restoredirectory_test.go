package ledger_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// "restore apply" treats ErrAlreadyInitialized as success, so only a directory of the same restore may cause it.
func TestImportRefusesDirectoryOfAnotherLedger(t *testing.T) {
	t.Parallel()
	configuration := ledgertest.Initialize(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1}).Configs[0]
	directory := configuration.Server.DataDirectory
	checkRefused := func(description string) {
		t.Helper()
		err := ledger.ImportReplicas(configuration, nil)
		if errors.Is(err, replication.ErrAlreadyInitialized) {
			t.Fatalf("the import into the directory of %s returned ErrAlreadyInitialized, expected a refusal", description)
		}
		testutil.RequireErrorText(t, err, "move the directory aside")
	}
	configuration.Ledger.RestoreID = "20270101-000000000-abcdef"
	checkRefused("the original ledger")
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "init.record")))
	checkRefused("an earlier release")

	testutil.RequireNoError(t, os.RemoveAll(directory))
	testutil.RequireNoError(t, ledger.ImportReplicas(configuration, nil))
	if err := ledger.ImportReplicas(configuration, nil); !errors.Is(err, replication.ErrAlreadyInitialized) {
		t.Fatalf("the repeated import returned %v, expected ErrAlreadyInitialized", err)
	}
	configuration.Ledger.RestoreID = "20270102-000000000-abcdef"
	checkRefused("an earlier restore")
}
