package ledger_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// storageFilePattern matches the files that TestDamagedFileStopsNodeOrIsHarmless of package replication damages.
var storageFilePattern = regexp.MustCompile(`^(MANIFEST-.*|OPTIONS-.*|LOCK|marker\..*|values\.dat|.*\.(log|sst|blob|raftlog))$`)

// The node's many starts keep the process busy, so the test does not run beside those that have timeouts.
func TestDamagedMetadataFileStopsNodeOrIsHarmless(t *testing.T) {
	cluster := ledgertest.Start(t, localcluster.Topology{ShardCount: 1, DecisionGroupCount: 1})
	operator, token := cluster.NewClient("operator/admin", 1), patient.Token{1, 2, 3}
	testutil.Must(operator.CreatePolicy(t.Context(), &pomonav1.CreatePolicyRequest{
		Name: "standard", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-8,
	}))
	testutil.Must(operator.EnrollPatients(t.Context(),
		&pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: token[:], PriorSpendUnits: []uint64{7}}))
	request := &pomonav1.GetBudgetRequest{Token: token[:]}
	expected, directory := testutil.Must(operator.GetBudget(t.Context(), request)), cluster.Configs[0].Server.DataDirectory
	cluster.StopNodes(1)

	checkNode := func(name, damage string) {
		ctx, cancel := context.WithCancel(t.Context())
		runErrors := make(chan error, 1)
		go func() {
			defer cancel()
			runErrors <- ledger.RunWithLogger(ctx, cluster.Configs[0], slog.New(slog.DiscardHandler))
		}()
		var budget *pomonav1.GetBudgetResponse
		testutil.WaitUntil(t, "node 1 answers or stops with "+name+" "+damage, func() bool {
			budget, _ = operator.GetBudget(ctx, request)
			return budget != nil || ctx.Err() != nil
		})
		cancel()
		if err := <-runErrors; err != nil && !strings.Contains(err.Error(), name) || err == nil && !proto.Equal(budget, expected) {
			t.Errorf("%s %s: the budget is %v and the error %v, expected %v or an error that names the file", name, damage, budget, err, expected)
		}
	}
	var names []string
	for _, entry := range testutil.Must(os.ReadDir(directory)) {
		name, path := entry.Name(), filepath.Join(directory, entry.Name())
		if storageFilePattern.MatchString(name) {
			continue
		}
		names = append(names, name)
		content := testutil.Must(os.ReadFile(path))
		for position, offset := range map[string]int{"start": 0, "middle": len(content) / 2, "end": len(content) - 1} {
			flipped := slices.Clone(content)
			flipped[offset] ^= 1
			for damage, damaged := range map[string][]byte{"flipped": flipped, "truncated": content[:offset]} {
				testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
				checkNode(name, damage+" at its "+position)
			}
		}
		testutil.RequireNoError(t, os.Remove(path))
		checkNode(name, "deleted")
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	}
	if len(names) < 5 {
		t.Errorf("the damaged files are %v, expected at least the layout, the init record and three caches", names)
	}
}
