package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/pomona-consortium/pomona/client"
)

const (
	roleLedger     = "ledger"
	roleAggregator = "aggregator"
	roleTrustee    = "trustee"
	roleRelay      = "relay"
	roleAgent      = "agent"  // a daemon
	rolePython     = "python" // a daemon's training program
	agentsParty    = "agents" // the Go clients' name in the network

	initialNodeCount   = 5
	standbyNodeCount   = 4
	aggregatorCount    = 2
	trusteeCount       = 4
	hospitalCount      = 4
	relayCount         = 2 // one each, for the first hospitals
	shardCount         = 4
	decisionGroupCount = 2 // until addDecisionGroups doubles it
)

// server is one `pomona ROLE run` or Python program. Only the goroutine that injects faults starts and signals it.
type server struct {
	name, role, address  string
	site                 string // empty at a hospital
	metricsAddress       string
	command, environment []string
	exitErr              error // valid once exited is closed
	nodeID               uint64
	hasLeft              bool        // the ledger node has been replaced or drained
	process              *os.Process // nil while it is not running
	exited               chan struct{}
	exitExpected         atomic.Bool
}

// cluster is a local deployment whose servers are children of this process.
type cluster struct {
	binary, directory string
	python            string // empty if the Python clients are skipped
	replicaCount      int
	// host is a loopback address of this run alone, so that no other program takes the port of a
	// server that is down.
	host           string
	servers        map[string][]*server // by role
	network        *network
	bucket         *bucket
	reportIncident func(format string, arguments ...any)
}

func (cluster *cluster) getPath(elements ...string) string {
	return filepath.Join(cluster.directory, filepath.Join(elements...))
}

func (cluster *cluster) listServers() (servers []*server) {
	for _, role := range []string{roleLedger, roleAggregator, roleTrustee, roleRelay, roleAgent, rolePython} {
		servers = append(servers, cluster.servers[role]...)
	}
	return servers
}

// runCommand runs pomona as the operator, unless arguments has --config.
func (cluster *cluster) runCommand(ctx context.Context, arguments ...string) error {
	_, err := cluster.readCommandOutput(ctx, arguments...)
	return err
}

func (cluster *cluster) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, cluster.binary, arguments...)
	command.Env = slices.Concat(os.Environ(), cluster.listBucketVariables("operator"), []string{"POMONA_CONFIG=" + cluster.getPath("admin.toml")})
	return command
}

// readCommandOutput is runCommand, and returns the standard output.
func (cluster *cluster) readCommandOutput(ctx context.Context, arguments ...string) ([]byte, error) {
	command := cluster.newCommand(ctx, arguments...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("pomona %s: %w: %.4000s%s", strings.Join(arguments, " "), err, output, &errorOutput)
	}
	return output, nil
}

// createDeployment takes the keys and configurations of a development cluster, discards its data and archive,
// adds relays, proxies, sites and a bucket, and initializes the ledger nodes. It starts no server.
func (cluster *cluster) createDeployment(ctx context.Context) error {
	cluster.host = fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250))
	cluster.network = &network{namesByAddress: map[string]string{}, blockedLinks: map[link]bool{}, delaysByLink: map[link]time.Duration{}}
	cluster.servers = map[string][]*server{}
	upErr := cluster.runCommand(ctx, "dev", "up", "--dir", cluster.directory,
		"--ledger-nodes", strconv.Itoa(initialNodeCount), "--standby-nodes", strconv.Itoa(standbyNodeCount),
		"--aggregators", strconv.Itoa(aggregatorCount), "--trustees", strconv.Itoa(trusteeCount),
		"--hospitals", strconv.Itoa(hospitalCount), "--shards", strconv.Itoa(shardCount),
		"--decision-groups", strconv.Itoa(decisionGroupCount), "--replicas", strconv.Itoa(cluster.replicaCount))
	downErr := cluster.runCommand(context.WithoutCancel(ctx), "dev", "down", "--dir", cluster.directory)
	if err := errors.Join(upErr, downErr, os.RemoveAll(cluster.getPath("data")), os.RemoveAll(cluster.getPath("archive"))); err != nil {
		return err
	}
	paths, err := filepath.Glob(cluster.getPath("*.toml"))
	if err != nil {
		return err
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		// The marker says that a ledger node has had data.
		if err := errors.Join(err, os.RemoveAll(path+".initialized")); err != nil {
			return err
		}
		if err := os.WriteFile(path, []byte(strings.ReplaceAll(string(content), "127.0.0.1:", cluster.host+":")), 0o600); err != nil {
			return err
		}
	}
	if err := errors.Join(cluster.startBucket(ctx), cluster.editLedgerTables(func(ledger, archive map[string]any) {
		for index, node := range ledger["nodes"].([]any) {
			node.(map[string]any)["zone"] = getSite(roleLedger, index)
		}
		archive["locations"], archive["zones"] = []string{cluster.getPath(archiveDirectory), bucketLocation}, map[string]string{bucketLocation: bucketSite}
		archive["snapshot_interval_s"], archive["window_records"] = 30, windowRecordCount
	})); err != nil {
		return err
	}
	for index := range relayCount {
		// The ports are below the range from which the kernel assigned the others.
		table := map[string]any{"listen_address": fmt.Sprintf("%s:%d", cluster.host, 7400+index)}
		if err := cluster.addPrincipal(roleRelay, index, fmt.Sprintf("relay-%d", index), map[string]any{"server": table}); err != nil {
			return err
		}
	}
	for role, count := range map[string]int{
		roleLedger: initialNodeCount + standbyNodeCount, roleAggregator: aggregatorCount, roleTrustee: trusteeCount, roleRelay: relayCount,
	} {
		for index := range count {
			if err := cluster.addServer(ctx, role, index); err != nil {
				return err
			}
		}
	}
	if cluster.python == "" {
		return nil
	}
	for index := range hospitalCount {
		if err := cluster.addServer(ctx, roleAgent, index); err != nil {
			return err
		}
	}
	return os.WriteFile(cluster.getPath("trainer.py"), trainerScript, 0o600)
}

// editLedgerTables applies edit to the tables [ledger] and [ledger.archive] of every ledger node.
func (cluster *cluster) editLedgerTables(edit func(ledger, archive map[string]any)) error {
	for index := range initialNodeCount + standbyNodeCount {
		path := cluster.getPath(fmt.Sprintf("ledger-%d.toml", index+1))
		var settings map[string]any
		content, err := os.ReadFile(path)
		if err := errors.Join(err, toml.Unmarshal(content, &settings)); err != nil {
			return err
		}
		ledger := settings["ledger"].(map[string]any)
		edit(ledger, ledger["archive"].(map[string]any))
		content, err = toml.Marshal(settings)
		if err := errors.Join(err, os.WriteFile(path, content, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

// addPrincipal certifies a relay or client of a hospital, and writes NAME.toml with settings added.
func (cluster *cluster) addPrincipal(role string, hospital int, name string, settings map[string]any) error {
	operator, err := client.LoadConfig(cluster.getPath("admin.toml"))
	if err != nil {
		return err
	}
	settings["manifest"], settings["ledger_addresses"] = "manifest.json", operator.LedgerAddresses
	settings["certificate"], settings["private_key"] = "keys/"+name+".crt", "keys/"+name+".key"
	content, err := toml.Marshal(settings)
	return errors.Join(err, cluster.issueCertificate(role, formatHospitalName(hospital), name),
		os.WriteFile(cluster.getPath(name+".toml"), content, 0o600))
}

func formatHospitalName(index int) string { return fmt.Sprintf("hospital-%d", index) }

func (cluster *cluster) addServer(ctx context.Context, role string, index int) error {
	added := &server{name: fmt.Sprintf("%s-%d", role, index), role: role, site: getSite(role, index)}
	if role == roleLedger {
		added.nodeID = uint64(index + 1)
		added.name = fmt.Sprintf("%s-%d", role, added.nodeID)
	}
	path := cluster.getPath(added.name + ".toml")
	content, readErr := os.ReadFile(path)
	proxyURL, proxyErr := cluster.network.startProxy(ctx, cluster.host, added.name)
	var settings struct {
		Server struct {
			ListenAddress string `toml:"listen_address"`
		}
	}
	if err := errors.Join(readErr, proxyErr, toml.Unmarshal(content, &settings)); err != nil {
		return err
	}
	added.address = settings.Server.ListenAddress
	added.command, added.environment = []string{cluster.binary, role, "run", "--config", path}, append(cluster.listBucketVariables(added.name), "GOMAXPROCS=2")
	if added.site != "" && role != roleLedger {
		content = fmt.Appendf(nil, "zone = %q\n%s", added.site, content)
	}
	added.metricsAddress = fmt.Sprintf("%s:%d", cluster.host, 7500+len(cluster.listServers()))
	if role != roleAgent {
		cluster.network.registerAddress(added.address, added.name)
	} else if index < relayCount {
		content = fmt.Appendf(nil, "relay_addresses = [%q]\n%s", cluster.servers[roleRelay][index].address, content)
	}
	cluster.servers[role] = append(cluster.servers[role], added)
	if err := os.WriteFile(
		path, fmt.Appendf(nil, "proxy = %q\nmetrics_address = %q\n%s", proxyURL, added.metricsAddress, content), 0o600,
	); err != nil {
		return err
	}
	if role == roleLedger && index < initialNodeCount {
		// "dev up" has consumed this file, with which the node gets the ledger ID that the test keys have signed.
		return errors.Join(os.WriteFile(path+".first-init", nil, 0o600), cluster.runCommand(ctx, "ledger", "init", "--config", path))
	}
	return nil
}

// startServer starts target unless it is running. An exit that stopServers did not cause is an incident.
func (cluster *cluster) startServer(target *server) error {
	if target.process != nil {
		return nil
	}
	logFile, err := os.OpenFile(cluster.getPath("logs", target.name+".log"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(target.command[0], target.command[1:]...)
	command.Env = append(os.Environ(), target.environment...)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return err
	}
	target.process, target.exited = command.Process, make(chan struct{})
	target.exitExpected.Store(false)
	go func() {
		defer close(target.exited)
		if target.exitErr = command.Wait(); !target.exitExpected.Load() {
			cluster.reportIncident("%s exited by itself: %v", target.name, target.exitErr)
		}
	}()
	return nil
}

func signalServers(signal syscall.Signal, targets ...*server) {
	for _, target := range targets {
		if target.process != nil {
			// The only error is that the process has exited, which startServer reports.
			_ = target.process.Signal(signal)
		}
	}
}

// stopServers sends signal to all targets, and then waits until they have exited.
func stopServers(signal syscall.Signal, targets ...*server) {
	for _, target := range targets {
		target.exitExpected.Store(true)
	}
	signalServers(signal, targets...)
	for _, target := range targets {
		if target.process != nil {
			<-target.exited
			target.process = nil
		}
	}
}

// replaceDirectory makes destination a copy of source.
func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}
