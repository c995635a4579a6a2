package monitoring_test

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestProcessOutlastsTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Topology{
		LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: localcluster.NoAggregators,
	})
	agent := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "agent", "--config", cluster.GetConfigPath("agent-0"))
	agent.Env = append(os.Environ(), clustertest.RaceEnvironment)
	logReader := testutil.Must(agent.StderrPipe())
	if err := agent.Start(); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(logReader); !strings.Contains(lines.Text(), "listening"); {
		if !lines.Scan() {
			t.Fatal("the agent's log ended before it listened")
		}
	}
	if err := logReader.Close(); err != nil {
		t.Fatal(err)
	}
	// The agent logs that it has stopped.
	if err := agent.Process.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	if err := agent.Wait(); err != nil {
		t.Errorf("agent ended with %v, expected exit code 0", err)
	}
}
