package researcher

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// rangeLedger serves servedFile in ranges of 4 bytes, with the hash of "weights". Each download gets the next version, and
// the versions before firstRetainedVersion are deleted after their first range.
type rangeLedger struct {
	pomonav1connect.LedgerServiceClient
	servedFile                          string
	latestVersion, firstRetainedVersion uint64
}

func (ledger *rangeLedger) GetModel(_ context.Context, request *pomonav1.GetModelRequest) (*pomonav1.GetModelResponse, error) {
	if request.Version == nil {
		ledger.latestVersion++
	} else if *request.Version < ledger.firstRetainedVersion {
		return nil, apierror.New(apierror.NotFound, "the version is deleted")
	}
	hash, rest := sha256.Sum256([]byte("weights")), ledger.servedFile[request.OffsetBytes:]
	return &pomonav1.GetModelResponse{
		Model: &pomonav1.ModelVersion{Version: ledger.latestVersion, Sha256: hash[:], SizeBytes: 7}, Weights: []byte(rest[:min(4, len(rest))]),
	}, nil
}

func TestSaveModelLeavesOnlyAVerifiedFile(t *testing.T) {
	for expectedError, ledger := range map[string]*rangeLedger{
		"":            {servedFile: "weights", firstRetainedVersion: 3},
		"has SHA-256": {servedFile: "weighty"},
		"pin one":     {servedFile: "weights", firstRetainedVersion: 100},
	} {
		directory, session := t.TempDir(), &common.Session{Ledger: &client.Ledger{LedgerServiceClient: ledger}}
		result, err := saveModel(t.Context(), session, "study", nil, filepath.Join(directory, "model"))
		entries := testutil.Must(os.ReadDir(directory))
		if expectedError != "" {
			testutil.RequireErrorText(t, err, expectedError)
			if len(entries) != 0 {
				t.Errorf("files are %v after error %v, expected none", entries, err)
			}
		} else if file, _ := os.ReadFile(result.Path); err != nil || len(entries) != 1 || string(file) != "weights" || result.Version != 3 {
			t.Errorf("version %d is %q, with error %v and files %v; expected only version 3", result.Version, file, err, entries)
		}
	}
}
