package operator

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestDashboardFollowsARestartedDevelopmentCluster(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{
		Directory: t.TempDir(), BinaryPath: clustertest.BuildBinary(t),
		Topology: localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: 1},
	}
	first := testutil.Must(localcluster.Open(options))
	closeFirst := sync.OnceFunc(func() {
		if err := first.Close(); err != nil {
			t.Error(err)
		}
	})
	defer closeFirst()
	if err := first.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	reader, writer := io.Pipe()
	app := &application{&common.Application{ConfigPath: localcluster.GetAdminConfigPath(options.Directory), IsJSON: true, Stdout: writer, Stderr: io.Discard}}
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer cancel()
	serving.Go(func() {
		command := app.newDashboardCommand()
		command.SetArgs([]string{})
		writer.CloseWithError(command.ExecuteContext(ctx))
	})
	var printed struct{ URL string }
	if err := json.NewDecoder(reader).Decode(&printed); err != nil {
		t.Fatal(err)
	}
	origin, token, _ := strings.Cut(printed.URL, "#")
	waitUntilReady := func(cluster *localcluster.Cluster) {
		t.Helper()
		type server struct{ Address, State string }
		testutil.WaitUntil(t, "the dashboard shows the cluster's ledger node, and no problem", func() bool {
			request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, origin+"api/snapshot", nil))
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			var snapshot struct {
				Problems []string
				Servers  []server
			}
			return json.NewDecoder(response.Body).Decode(&snapshot) == nil && len(snapshot.Problems) == 0 &&
				slices.Contains(snapshot.Servers, server{cluster.ListLedgerAddresses()[0], "active"})
		})
	}
	waitUntilReady(first)
	closeFirst()
	waitUntilReady(clustertest.Start(t, options))
}
