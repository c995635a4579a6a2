package health_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestStatusFailsWheneverRoundsCannotRun(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Topology: localcluster.Topology{
		LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: 1, HospitalCount: 4, ZoneCount: 1,
	}})
	checkStatus := func(expectedExitCode int, expectedPattern string, flags ...string) {
		t.Helper()
		arguments := append([]string{"status", "--config", cluster.GetAdminConfigPath()}, flags...)
		command := exec.Command(clustertest.BuildBinary(t), arguments...)
		command.Env = []string{clustertest.RaceEnvironment}
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != expectedExitCode || !regexp.MustCompile(expectedPattern).Match(output) {
			t.Fatalf("status %v: error %v, expected exit code %d and a match of %q in:\n%s",
				flags, err, expectedExitCode, expectedPattern, output)
		}
	}
	trustees := cluster.Trustees
	checkStatus(0, `(?s)aggregator-0 +\S+ .*up.*trustee-3 +\S+ .*up.*The cluster is ready`, "--wait", "1m")
	checkStatus(0, `(?s)would take the quorum of 3 of the ledger's 3 groups.*would take every archive location.*needs 3 of the 4 trustees`)

	// With one trustee down rounds can run, but a rolling restart must not stop a second.
	testutil.RequireNoError(t, trustees[0].Kill())
	checkStatus(0, `(?s)Trustee trustee-0 at \S+ has failed.*The cluster is ready`)
	checkStatus(1, `start trustee-0, or pass --skip-trustees`, "--wait", "2s")

	const noQuorum = `fewer than the required 3 trustees are available to aggregator-0 \(failed: trustee-0, trustee-1\)`
	testutil.RequireNoError(t, trustees[1].Pause())
	checkStatus(1, noQuorum)
	testutil.RequireNoError(t, trustees[1].Signal(syscall.SIGCONT))
	testutil.RequireNoError(t, trustees[1].Stop())
	checkStatus(1, noQuorum)
	checkStatus(0, `The trustees were not checked`, "--wait", "1m", "--skip-trustees")

	// A trustee that answers aggregators is of no use while it cannot read a commit.
	closedAddress, releaseAddress, err := loopback.ReserveAddress()
	testutil.RequireNoError(t, err)
	defer releaseAddress()
	validConfig := testutil.Must(os.ReadFile(trustees[1].ConfigPath))
	invalidConfig := strings.ReplaceAll(string(validConfig), cluster.LedgerNodes[0].Address, closedAddress)
	testutil.RequireNoError(t, os.WriteFile(trustees[1].ConfigPath, []byte(invalidConfig), 0o600))
	testutil.RequireNoError(t, trustees[1].Start())
	testutil.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
	checkStatus(1, `(?s)the trustee cannot reach the ledger.*`+noQuorum)

	testutil.RequireNoError(t, os.WriteFile(trustees[1].ConfigPath, validConfig, 0o600))
	testutil.RequireNoError(t, trustees[1].Restart())
	testutil.RequireNoError(t, trustees[0].Start())
	checkStatus(0, `The cluster is ready`, "--wait", "1m")

	testutil.RequireNoError(t, cluster.Aggregators[0].Kill())
	checkStatus(1, `aggregator-0 holds a lease but does not answer|decision group 0 has no aggregator`)
}
