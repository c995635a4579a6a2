package monitoring_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const anyPortAddress = "127.0.0.1:0"

var (
	addressPattern = regexp.MustCompile(`metrics_address\W+([0-9.:]+)`)
	// metricPattern also matches the label pomona_deployment, and the metric within the name of a recording rule.
	metricPattern   = regexp.MustCompile(`pomona_[a-z_]+`)
	textLinePattern = regexp.MustCompile(`^time=\S+ level=[A-Z]+ msg=`)
)

func readFile(path string) string { return string(testutil.Must(os.ReadFile(path))) }

// endpoint is the metrics server of the process that writes the log at this path.
type endpoint string

// fetch returns status 0 until the log names an address that answers.
func (logPath endpoint) fetch(path string) (statusCode int, body string) {
	matches := addressPattern.FindAllStringSubmatch(readFile(string(logPath)), -1)
	if len(matches) == 0 {
		return 0, ""
	}
	response, err := http.Get("http://" + matches[len(matches)-1][1] + path)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	return response.StatusCode, string(testutil.Must(io.ReadAll(response.Body)))
}

func (logPath endpoint) waitForResponse(t *testing.T, path string, expectedStatusCode int, expectedPattern string) (body string) {
	t.Helper()
	pattern := regexp.MustCompile(expectedPattern)
	testutil.WaitUntil(t, fmt.Sprintf("%s of %s has status %d and matches %q", path, logPath, expectedStatusCode, pattern), func() bool {
		var statusCode int
		statusCode, body = logPath.fetch(path)
		return statusCode == expectedStatusCode && pattern.MatchString(body)
	})
	return body
}

func startCluster(t *testing.T, topology localcluster.Topology) *localcluster.Cluster {
	return clustertest.Start(
		t,
		localcluster.Options{Topology: topology, ConfigureProcess: func(*localcluster.Process) localcluster.ProcessOptions {
			return localcluster.ProcessOptions{MetricsAddress: anyPortAddress}
		}},
	)
}

func setMetricsAddress(t *testing.T, configPath, address string) {
	if err := os.WriteFile(configPath, fmt.Appendf(nil, "metrics_address = %q\n%s", address, readFile(configPath)), 0o600); err != nil {
		t.Fatal(err)
	}
}

func startAgent(t *testing.T, cluster *localcluster.Cluster) (*exec.Cmd, endpoint) {
	setMetricsAddress(t, cluster.GetConfigPath("agent-0"), anyPortAddress)
	logFile := testutil.Must(os.Create(filepath.Join(t.TempDir(), "agent.log")))
	defer logFile.Close()
	agent := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "agent", "--json", "--config", cluster.GetConfigPath("agent-0"))
	agent.Stderr, agent.Env = logFile, append(os.Environ(), clustertest.RaceEnvironment)
	if err := agent.Start(); err != nil {
		t.Fatal(err)
	}
	return agent, endpoint(logFile.Name())
}

func TestEveryRoleIsMonitoredAndStopsCleanly(t *testing.T) {
	t.Parallel()
	cluster := startCluster(
		t,
		localcluster.Topology{
			LedgerNodeCount:    1,
			ShardCount:         1,
			DecisionGroupCount: 1,
			AggregatorCount:    1,
			HospitalCount:      4,
			RelaysPerHospital:  1,
		},
	)
	agent, agentEndpoint := startAgent(t, cluster)
	endpoints := []endpoint{agentEndpoint}
	for _, process := range cluster.ListProcesses() {
		endpoints = append(endpoints, endpoint(process.LogPath))
	}

	var exportedNames []string
	documentation := readFile("../../../docs/operator/monitoring.md")
	for _, current := range endpoints {
		current.waitForResponse(t, "/health/live", http.StatusOK, "^live")
		current.waitForResponse(t, "/health/ready", http.StatusOK, "^ready")
		current.waitForResponse(t, "/debug/pprof/", http.StatusNotFound, "")
		metrics := current.waitForResponse(t, "/metrics",
			http.StatusOK, `(?s)\npomona_certificate_expiry_timestamp_seconds [1-9].*\npomona_ready 1\n`)
		if hasCPUTime := strings.Contains(metrics, "process_cpu_seconds_total"); hasCPUTime == (current == agentEndpoint) {
			t.Errorf("%s exports CPU time: %t, expected it of every role but the agent", current, hasCPUTime)
		}
		for _, match := range regexp.MustCompile(`# TYPE (pomona_\S+)`).FindAllStringSubmatch(metrics, -1) {
			exportedNames = append(exportedNames, match[1])
			if !strings.Contains(documentation, "`"+match[1]+"`") {
				t.Errorf("docs/operator/monitoring.md lacks metric %s", match[1])
			}
		}
	}
	for _, name := range metricPattern.FindAllString(readFile("../../../deploy/alerts.yml"), -1) {
		if name != "pomona_deployment" && !slices.Contains(exportedNames, name) {
			t.Errorf("deploy/alerts.yml names metric %s, which no role exports", name)
		}
	}

	// The expiry follows a renewal, which here shortens the certificate's life.
	readExpiry := func() string {
		_, metrics := agentEndpoint.fetch("/metrics")
		return regexp.MustCompile(`\npomona_certificate_expiry_timestamp_seconds [1-9].*`).FindString(metrics)
	}
	firstExpiry := readExpiry()
	renewal := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "certificate", "issue", "keys/agent-0.crt", "--days", "30",
		"--ca-key", "keys/hospital-0-ca.key", "--manifest", "manifest.json")
	renewal.Dir = filepath.Dir(cluster.GetConfigPath("agent-0"))
	if output, err := renewal.CombinedOutput(); err != nil {
		t.Fatalf("renew the certificate: %v: %s", err, output)
	}
	testutil.WaitUntil(t, "the agent's expiry metric changes",
		func() bool { return !slices.Contains([]string{"", firstExpiry}, readExpiry()) })

	if err := agent.Process.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	if err := agent.Wait(); err != nil {
		t.Errorf("agent ended with %v, expected exit code 0", err)
	}
	checkLog(t, string(agentEndpoint), func(line []byte) bool { return json.Valid(line) })
	for _, process := range slices.Backward(cluster.ListProcesses()) {
		if err := process.Stop(); err != nil {
			t.Errorf("stop %s: %v", process.Name, err)
		}
		checkLog(t, process.LogPath, textLinePattern.Match)
	}
}

// checkLog requires structured lines that name their process, and the line of a clean stop.
func checkLog(t *testing.T, path string, isStructured func(line []byte) bool) {
	t.Helper()
	log := testutil.Must(os.ReadFile(path))
	for line := range bytes.Lines(log) {
		if !isStructured(line) || !bytes.Contains(line, []byte("process")) && !bytes.Contains(line, []byte("initialized")) {
			t.Errorf("%s has line %q, expected a structured record with the key process", path, line)
		}
	}
	if !regexp.MustCompile(`msg\W+stopped\b`).Match(log) {
		t.Errorf("%s lacks the message stopped", path)
	}
}

func TestMetricsShowLostQuorumAndStuckReservation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Topology{
		ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: localcluster.NoAggregators,
		Placement: &config.Placement{Catalog: []uint64{1}, Shards: [][]uint64{{1, 2, 3}}, DecisionGroups: [][]uint64{{1}}},
	})
	survivor := endpoint(cluster.LedgerNodes[0].LogPath)
	ledger := ledgerclient.NewPinned(clustertest.LoadConfig(t, cluster, "admin").NewDialer(), cluster.ListLedgerAddresses()[:1])
	defer ledger.Close()
	token := bytes.Repeat([]byte{0xab}, 32)
	testutil.Must(ledger.CreatePolicy(t.Context(),
		&pomonav1.CreatePolicyRequest{Name: "standard", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-8}))
	testutil.Must(ledger.EnrollPatients(t.Context(), &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: token}))
	testutil.Must(ledger.ReserveBudget(t.Context(), &pomonav1.ReserveBudgetRequest{
		Key:       "key",
		Patients:  &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_Tokens{Tokens: token}},
		Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 10},
	}))
	survivor.waitForResponse(t, "/metrics", http.StatusOK, `pomona_undecided_reservations\{group="decision group 0",pomona_deployment="\w+"\} 1`)

	for _, node := range cluster.LedgerNodes[1:] {
		if err := node.Kill(); err != nil {
			t.Fatal(err)
		}
	}
	testutil.Must(ledger.CommitBudget(t.Context(), &pomonav1.CommitBudgetRequest{Key: "key"}))
	stallMetric := `pomona_settlement_stall_seconds\{group="decision group 0",[^}]*\} `
	metrics := survivor.waitForResponse(t, "/metrics",
		http.StatusOK, `(?s)pomona_replica_leader\{group="shard 0",[^}]*\} 0\n.*`+stallMetric+`[1-9][0-9]*\.[0-9]+\n`)
	if strings.Contains(metrics, "abababab") || !strings.Contains(metrics, `pomona_call_duration_seconds_count{method="CommitBudget"}`) {
		t.Errorf("metrics contain a token, or lack the call to CommitBudget:\n%s", metrics)
	}

	// A replica cannot recover without its peers.
	if err := cluster.LedgerNodes[0].Restart(); err != nil {
		t.Fatal(err)
	}
	survivor.waitForResponse(t, "/health/ready", http.StatusServiceUnavailable, "shard 0 is recovering")
	survivor.waitForResponse(t, "/health/live", http.StatusOK, "^live")
	for _, node := range cluster.LedgerNodes[1:] {
		if err := node.Start(); err != nil {
			t.Fatal(err)
		}
	}
	survivor.waitForResponse(t, "/health/ready", http.StatusOK, "^ready")
	survivor.waitForResponse(t, "/metrics", http.StatusOK, stallMetric+"0\n")
}

func TestMetricsAddressRequiresAnInterface(t *testing.T) {
	t.Parallel()
	cluster := testutil.Must(localcluster.Open(localcluster.Options{Directory: t.TempDir()}))
	defer cluster.Close()
	setMetricsAddress(t, cluster.GetAdminConfigPath(), ":9400")
	if _, err := config.Load(cluster.GetAdminConfigPath()); err == nil ||
		!strings.Contains(err.Error(), "metrics_address is "+strconv.Quote(":9400")) {
		t.Errorf("error is %v, expected one that names metrics_address and its value", err)
	}
}

func runTool(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		t.Skipf("%s is not on PATH", name)
	}
	output, err := exec.Command(name, arguments...).CombinedOutput()
	if err != nil {
		t.Errorf("%s %s: %v\n%s", name, strings.Join(arguments, " "), err, output)
	}
	return string(output)
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	runTool(t, "promtool", "test", "rules", "../../../deploy/alerts_test.yml")
}

func TestSystemdUnitsAreValidAndSandboxed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("../../../deploy/systemd")); err != nil {
		t.Fatal(err)
	}
	paths := testutil.Must(filepath.Glob(filepath.Join(directory, "*.service")))
	if len(paths) != 5 {
		t.Fatalf("units are %v, expected one for each of 5 roles", paths)
	}
	// A drop-in directory such as pomona-.service.d would also apply to the operator's own units.
	if entries := testutil.Must(os.ReadDir(directory)); len(entries) != len(paths)+2 {
		t.Errorf("deploy/systemd has %v, expected only the units, runner.conf and sysusers.conf", entries)
	}
	_, expectedSandbox, _ := strings.Cut(readFile(paths[0]), "# The rest is the same")
	for _, path := range paths {
		if expectedSandbox == "" || !strings.HasSuffix(readFile(path), expectedSandbox) {
			t.Errorf("%s does not end with the restart policy and sandbox of %s", path, paths[0])
		}
		// verify requires the executable to exist.
		if err := os.WriteFile(
			path, []byte(strings.ReplaceAll(readFile(path), "/usr/local/bin/pomona", clustertest.BuildBinary(t))), 0o644,
		); err != nil {
			t.Fatal(err)
		}
	}
	if output := runTool(t, "systemd-analyze", append([]string{"verify"}, paths...)...); strings.Contains(output, "pomona-") {
		t.Errorf("systemd-analyze verify warns:\n%s", output)
	}
	// The threshold is ten times the exposure, which runs from 0 to 10.
	runTool(t, "systemd-analyze", append([]string{"security", "--offline=true", "--threshold=15"}, paths...)...)

	agentPath := filepath.Join(directory, "pomona-agent.service")
	testutil.RequireNoError(t, os.Mkdir(agentPath+".d", 0o755))
	testutil.RequireNoError(t, os.Rename(filepath.Join(directory, "runner.conf"), filepath.Join(agentPath+".d", "runner.conf")))
	if output := runTool(t, "systemd-analyze", "verify", agentPath); strings.Contains(output, "pomona-") {
		t.Errorf("with runner.conf, systemd-analyze verify warns:\n%s", output)
	}
	runTool(t, "systemd-analyze", "security", "--offline=true", "--threshold=35", agentPath)
}
