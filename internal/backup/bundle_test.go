package backup_test

import (
	"bytes"
	"crypto/sha256"
	"testing"
	"testing/fstest"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestLedgerRefusesInvalidBundlesAndRestoresValidOnes(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: 1})
	// Only the archive's log then has the bundles.
	cluster.waitForCompleteArchive()
	model := testutil.Must(client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{parameterCount}}}))
	submitStudy := func(name string, code *client.Bundle) error {
		_, err := cluster.operator.SubmitStudy(t.Context(), &pomonav1.StudySpec{
			Name: name, RoundCount: 1, ClipNorm: 1, NoiseMultiplier: 20, MaxCohortSize: 100, ClientCount: hospitalCount,
			Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1}, Data: &pomonav1.DataSpec{Table: "visits", Columns: []string{"age"}},
		}, model, client.WithBundle(code))
		return err
	}
	bundlesByStudy := map[string]*client.Bundle{}
	for name, sizeBytes := range map[string]int{"small": 10, "large": 4<<20 - 4096} {
		files := fstest.MapFS{"train.py": {Data: bytes.Repeat([]byte("#"), sizeBytes)}}
		bundlesByStudy[name] = testutil.Must(client.PackBundle(files, "train.py", nil))
		testutil.RequireNoError(t, submitStudy(name, bundlesByStudy[name]))
	}
	small := bundlesByStudy["small"]
	for expectedText, encoded := range map[string][]byte{"malformed": small.Encoded[:520], "at most 4194304": make([]byte, 4<<20+1)} {
		testutil.RequireErrorText(t, submitStudy("invalid", &client.Bundle{Encoded: encoded, Digest: sha256.Sum256(encoded)}), expectedText)
	}
	testutil.RequireErrorText(t, submitStudy("invalid", &client.Bundle{Encoded: small.Encoded, Digest: [32]byte{1}}), "has SHA-256")
	cluster.restoreLedger()

	for name, expected := range bundlesByStudy {
		response, err := cluster.operator.GetBundle(t.Context(), &pomonav1.GetBundleRequest{Study: name})
		if !bytes.Equal(response.GetBundle(), expected.Encoded) {
			t.Errorf("study %s has a bundle of %d bytes and error %v, expected the same %d", name, len(response.GetBundle()), err, len(expected.Encoded))
		}
	}
}
