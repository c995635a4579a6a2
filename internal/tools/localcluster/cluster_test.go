package localcluster

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// smallTopology has 6 processes.
var smallTopology = Topology{LedgerNodeCount: 1, AggregatorCount: 1}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func openCluster(t *testing.T, options Options) *Cluster {
	t.Helper()
	cluster, err := Open(options)
	testutil.RequireErrorText(t, err, "")
	// Tests that depend on Close's result call it themselves.
	t.Cleanup(func() { _ = cluster.Close() })
	return cluster
}

func startCluster(t *testing.T, options Options) *Cluster {
	t.Helper()
	cluster := openCluster(t, options)
	testutil.RequireErrorText(t, cluster.Start(newTestContext(t)), "")
	return cluster
}

func TestOpenWritesAValidConfigurationForEveryPrincipal(t *testing.T) {
	shards := [][]uint64{{1, 2, 3}, {3, 4, 5}}
	cluster := openCluster(
		t,
		Options{
			Directory: t.TempDir(),
			Topology:  Topology{LedgerNodeCount: 5, ShardCount: 2, TrusteeCount: 7, Placement: &config.Placement{Shards: shards}},
		},
	)
	_, err := cluster.IssueConfig(identity.Principal{Role: identity.RoleClient, Name: "agent", Hospital: "hospital-7"})
	testutil.RequireErrorText(t, err, "")
	paths, err := filepath.Glob(cluster.getPath("*.toml"))
	testutil.RequireErrorText(t, err, "")
	countsByRole := map[identity.Role]int{}
	for _, path := range paths {
		if filepath.Base(path) == topologyFileName {
			continue
		}
		loaded, err := config.Load(path)
		testutil.RequireErrorText(t, err, "")
		countsByRole[loaded.Identity.GetPrincipal().Role]++
		if loaded.Ledger != nil && !cmp.Equal(loaded.Ledger.GetInitialPlacement().Shards, shards) {
			t.Errorf("%s: placement is %v, expected shards %v", path, loaded.Ledger.Placement, shards)
		}
		if info, err := os.Stat(loaded.PrivateKeyPath); err != nil || info.Mode() != privateFileMode {
			t.Errorf("%s: file information is %v, %v; expected mode 0600", loaded.PrivateKeyPath, info, err)
		}
	}
	expected := map[identity.Role]int{
		"operator":   1,
		"researcher": 1,
		"auditor":    1,
		"hospital":   8,
		"client":     9,
		"ledger":     5,
		"aggregator": 2,
		"trustee":    7,
	}
	if difference := cmp.Diff(expected, countsByRole); difference != "" {
		t.Errorf("configuration counts differ (-expected +actual):\n%s", difference)
	}
}

func TestOpenKeepsForeignFiles(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireErrorText(t, os.Mkdir(filepath.Join(directory, provision.DataDirectoryName), 0o700), "")
	_, err := Open(Options{Directory: directory})
	testutil.RequireErrorText(t, err, "data exists but cluster.toml does not")
}

func TestReopenKeepsKeysAndDataAndAvoidsTakenPorts(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	first := startCluster(t, Options{Directory: directory, Topology: Topology{LedgerNodeCount: 2, AggregatorCount: NoAggregators}})
	_, err := Open(Options{Directory: directory})
	testutil.RequireErrorText(t, err, "is in use by another process")
	// Taking the port while it is still reserved keeps this test itself free of races.
	testutil.RequireErrorText(t, first.LedgerNodes[0].Stop(), "")
	listener, err := net.Listen("tcp", first.LedgerNodes[0].Address)
	testutil.RequireErrorText(t, err, "")
	defer listener.Close()
	testutil.RequireErrorText(t, first.Close(), "")
	testutil.RequireErrorText(t, os.RemoveAll(first.LedgerNodes[1].DataDirectory), "")

	_, err = Open(Options{Directory: directory, Topology: Topology{ShardCount: 5}})
	testutil.RequireErrorText(t, err, "shard_count is 4, and cannot change to 5")
	second := startCluster(t, Options{Directory: directory, Topology: Topology{ShardCount: 4, Placement: &config.Placement{}}})
	if second.Deployment.GetManifest().GetDigest() != first.Deployment.GetManifest().GetDigest() ||
		!cmp.Equal(second.Topology, first.Topology) {
		t.Errorf("manifest or topology changed: %+v, expected %+v", second.Topology, first.Topology)
	}
	_, err = os.Stat(filepath.Join(second.LedgerNodes[0].DataDirectory, markerFileName))
	testutil.RequireErrorText(t, err, "")
	// A node that lost its disk must not be initialized again.
	_, err = os.Stat(second.LedgerNodes[1].DataDirectory)
	testutil.RequireErrorText(t, err, "no such file")
	testutil.RequireErrorText(t, second.Close(), "")
}

func TestStartReportsAFailedProcessWithItsLog(t *testing.T) {
	t.Parallel()
	cluster := openCluster(
		t,
		Options{Directory: t.TempDir(), Topology: smallTopology, ConfigureProcess: func(process *Process) ProcessOptions {
			if process.Name == "trustee-2" {
				return ProcessOptions{Environment: []string{failureVariable + "=disk is full"}}
			}
			return ProcessOptions{}
		}},
	)
	err := cluster.Start(newTestContext(t))
	testutil.RequireErrorText(t, err, "trustee-2 exited unexpectedly (exit status 1)")
	testutil.RequireErrorText(t, err, "disk is full")
	testutil.RequireErrorText(t, cluster.Close(), "trustee-2 exited unexpectedly")
}

func TestProcessRestartsOnTheSamePort(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Options{Directory: t.TempDir(), Topology: smallTopology})
	node := cluster.LedgerNodes[0]
	testutil.RequireErrorText(t, node.Start(), "already running")
	testutil.RequireErrorText(t, node.Kill(), "")
	testutil.RequireErrorText(t, node.Pause(), "already finished")
	_, err := net.Dial("tcp", node.Address)
	testutil.RequireErrorText(t, err, "connection refused")
	testutil.RequireErrorText(t, node.Start(), "")
	testutil.RequireErrorText(t, cluster.Trustees[0].Restart(), "")
	testutil.RequireErrorText(t, cluster.WaitUntilReady(newTestContext(t)), "")

	testutil.RequireErrorText(t, node.Pause(), "")
	testutil.RequireErrorText(t, cluster.Close(), "")
	for _, process := range cluster.ListProcesses() {
		if pid, isRunning := process.GetPID(); isRunning {
			t.Errorf("%s is running with PID %d after Close", process.Name, pid)
		}
	}
}

func TestDetachedCluster(t *testing.T) {
	t.Parallel()
	options := Options{Directory: t.TempDir(), Topology: smallTopology, IsDetached: true}
	first := startCluster(t, options)
	first.Detach()
	_, err := Open(options)
	testutil.RequireErrorText(t, err, ErrAlreadyRunning.Error())

	testutil.RequireErrorText(t, first.Trustees[1].Kill(), "")
	firstRecords, _, err := findRunningRecords(options.Directory)
	testutil.RequireErrorText(t, err, "")
	startCluster(t, options).Detach()
	for _, record := range firstRecords {
		if isRunning, err := record.checkRunning(); isRunning || err != nil {
			t.Errorf("%s of the partial cluster: running is %t, error is %v", record.Name, isRunning, err)
		}
	}
	for _, expectedCount := range []int{6, 0} {
		if stoppedCount, err := StopDetached(options.Directory); stoppedCount != expectedCount || err != nil {
			t.Errorf("StopDetached returned %d, %v; expected %d", stoppedCount, err, expectedCount)
		}
	}
}

func TestOpenOmitsALaterTrusteeWithoutKeys(t *testing.T) {
	options := Options{Directory: t.TempDir(), Topology: smallTopology}
	cluster := startCluster(t, options)
	testutil.RequireNoError(t, cluster.Close())
	testutil.Must(config.PinManifest(cluster.getPath(provision.ManifestFileName),
		identitytest.SignSuccessor(t, cluster.Deployment, identitytest.ReplaceTrustee(3, cluster.Trustees[3].Address))))
	if trusteeCount := len(openCluster(t, options).Trustees); trusteeCount != 3 {
		t.Errorf("the cluster has %d trustee processes, expected 3", trusteeCount)
	}
}

func TestOpenAsksForTheKeyOfAReplacedAuthority(t *testing.T) {
	options := Options{Directory: t.TempDir(), Topology: smallTopology}
	cluster := startCluster(t, options)
	testutil.RequireNoError(t, cluster.Close())
	authority := testutil.Must(identity.NewAuthority(cluster.Deployment.GetManifest().DeploymentID, "hospital-0"))
	testutil.Must(config.PinManifest(cluster.getPath(provision.ManifestFileName),
		identitytest.SignSuccessor(t, cluster.Deployment, func(draft *identity.Draft) { draft.Hospitals[0] = *authority.ToEntry().Hospital })))
	_, err := Open(options)
	testutil.RequireErrorText(t, err, "copy the new ca.key")
	testutil.RequireNoError(t, os.WriteFile(cluster.getPath("keys/hospital-0-ca.key"), authority.EncodePrivateKeyPEM(), privateFileMode))
	openCluster(t, options)
	if !cmp.Equal(testutil.Must(os.ReadFile(cluster.getPath("keys/hospital-0-ca.crt"))), authority.EncodeCertificatePEM()) {
		t.Error("keys/hospital-0-ca.crt is not the certificate of the new CA")
	}
}
