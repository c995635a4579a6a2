// Package localcluster runs a whole deployment on one machine: each ledger node, aggregator and
// trustee is a separate pomona process with its own loopback port, keys and log file.
//
// Call [Open] to create or reopen a cluster's directory, [Cluster.Start] to run it, and
// [Cluster.Close] to stop it. The directory holds:
//
//	cluster.toml       the topology, fixed at creation
//	manifest.json      the signed manifest
//	NAME.toml          each principal's configuration, rewritten by every Open; admin.toml is the operator's
//	keys/              authorities, certificates and private keys
//	data/NAME, logs/   each process's data directory and output
//	processes.json     the process IDs of a detached cluster
//
// Linux is fully supported. On other Unix systems, ports are not reserved, CPU affinity and the
// usage of running processes are unavailable, and processes outlive a parent that is killed.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/gofrs/flock"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
)

// Options configure Open. Only Directory is required.
type Options struct {
	Directory string
	// BinaryPath is the pomona executable. The default is the running executable.
	BinaryPath string
	// Topology sizes a new cluster. For an existing one, each field must be zero or unchanged.
	Topology Topology
	// IsDetached makes the processes outlive the caller; StopDetached stops them. Otherwise the
	// kernel kills them when the caller exits, however it exits.
	IsDetached bool
	// OmitsLedgerID gives a new cluster a manifest that names no ledger, as a real consortium or an earlier release has.
	OmitsLedgerID bool
	// ArchiveLocations replace the directory "archive" of a new or restored cluster. Each is absolute, or s3://BUCKET/PREFIX.
	ArchiveLocations []string
	// SnapshotIntervalS is ledger.archive.snapshot_interval_s.
	SnapshotIntervalS int
	// WindowRecords and WindowMinAgeS are the keys of ledger.archive that bound the history on the nodes.
	WindowRecords, WindowMinAgeS int64
	// RunnerCount is the number of hospitals, from the first, whose agents the cluster runs. Each has the table Runner.
	RunnerCount int
	Runner      config.Runner
	// ConfigureProcess, if set, is called once for each process, whose exported fields are set.
	ConfigureProcess func(*Process) ProcessOptions
}

// Cluster is an open cluster directory and its processes. Its fields must not be modified. The
// methods of a Cluster and of its processes are safe for concurrent use once Start has returned.
type Cluster struct {
	// Directory is absolute.
	Directory string
	// Topology has every default filled in, Placement included.
	Topology Topology
	// Deployment issues identities in memory, for any principal.
	Deployment *identity.Deployment
	// LedgerNodes[i] has node ID i+1, and the standby nodes are last.
	// Trustees is in the manifest's order, once for each of a trustee's processes.
	LedgerNodes, Aggregators, Trustees []*Process
	// Relays is ordered by hospital.
	Relays []*Process
	// Agents are no servers, and have no Address.
	Agents []*Process

	options       Options
	isInitialized bool
	lock          *flock.Flock
}

// Open locks options.Directory, creates the keys if it holds no cluster, reserves new ports, and
// writes every configuration. It starts no process. The caller must call Close, or Detach.
func Open(options Options) (*Cluster, error) {
	if options.Directory == "" {
		return nil, errors.New("cluster directory is empty, expected a path")
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	if options.BinaryPath == "" {
		if options.BinaryPath, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(directory, privateDirectoryMode); err != nil {
		return nil, err
	}
	lock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Directory: directory, options: options, lock: lock}
	for _, step := range []func() error{
		cluster.loadTopology, cluster.createAgents, cluster.stopPartialCluster, cluster.loadDeployment, cluster.createProcesses,
		cluster.writeConfigs, cluster.writeAgentConfigs,
	} {
		if err := step(); err != nil {
			cluster.releaseResources()
			return nil, err
		}
	}
	return cluster, nil
}

func lockDirectory(directory string) (*flock.Flock, error) {
	lock := flock.New(filepath.Join(directory, "cluster.lock"))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock cluster directory %s: %w", directory, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("cluster directory %s is in use by another process", directory)
	}
	return lock, nil
}

func (cluster *Cluster) createProcesses() error {
	for index := range cluster.Topology.LedgerNodeCount + cluster.Topology.StandbyNodeCount {
		principal := identity.NewLedgerPrincipal(uint64(index + 1))
		cluster.LedgerNodes = append(cluster.LedgerNodes, cluster.newProcess("ledger-"+principal.Name, index, principal))
		cluster.LedgerNodes[index].archive = cluster.newArchiveTable()
		cluster.LedgerNodes[index].IsStandby = index >= cluster.Topology.LedgerNodeCount
	}
	for index := range cluster.Topology.AggregatorCount {
		name := fmt.Sprintf("aggregator-%d", index)
		cluster.Aggregators = append(cluster.Aggregators,
			cluster.newProcess(name, index, identity.Principal{Role: identity.RoleAggregator, Name: name}))
	}
	for processIndex := range cluster.Topology.ProcessesPerTrustee {
		for index, trustee := range cluster.Deployment.GetManifest().Trustees {
			if cluster.Deployment.TrusteeKeys[index] == nil {
				// The holder of its keys runs it, at the manifest's address.
				continue
			}
			cluster.Trustees = append(cluster.Trustees,
				cluster.newProcess(provision.FormatProcessName(trustee.Name, processIndex), len(cluster.Trustees), trustee.GetPrincipal()))
			cluster.Trustees[len(cluster.Trustees)-1].Zone = cluster.Topology.GetZone(index)
		}
	}
	for index := range cluster.Topology.HospitalCount * cluster.Topology.RelaysPerHospital {
		name, hospital := fmt.Sprintf("relay-%d", index), identity.FormatHospitalName(index/cluster.Topology.RelaysPerHospital)
		cluster.Relays = append(cluster.Relays,
			cluster.newProcess(name, index, identity.Principal{Role: identity.RoleRelay, Hospital: hospital, Name: name}))
		cluster.Relays[index].Zone = cluster.Topology.GetZone(index / cluster.Topology.RelaysPerHospital)
	}
	for _, process := range cluster.ListProcesses() {
		port, err := loopback.ReservePort()
		if err != nil {
			return fmt.Errorf("reserve a port for %s: %w", process.Name, err)
		}
		process.port, process.Address = port, port.Address
		if cluster.options.ConfigureProcess != nil {
			process.options = cluster.options.ConfigureProcess(process)
		}
		if process.Principal.Role == identity.RoleLedger && len(process.options.CPUs) == 0 {
			// Threads beyond a node's share of the machine add only wake-ups; see journal/ledger-batches.md.
			const minCPUCount = 8
			cpuCount := min(runtime.GOMAXPROCS(0), max(minCPUCount, runtime.GOMAXPROCS(0)/cluster.Topology.LedgerNodeCount))
			process.options.Environment = append([]string{fmt.Sprintf("GOMAXPROCS=%d", cpuCount)}, process.options.Environment...)
		}
		if process.Principal.Role == identity.RoleRelay {
			// Each relay would otherwise wake threads for every CPU of the machine that they all share.
			cpuCount := (runtime.GOMAXPROCS(0) + len(cluster.Relays) - 1) / len(cluster.Relays)
			process.options.Environment = append(slices.Clip(process.options.Environment), fmt.Sprintf("GOMAXPROCS=%d", cpuCount))
		}
	}
	return nil
}

// Start initializes the ledger nodes of a new cluster, starts every process, and waits until the
// cluster is ready or ctx ends. The caller must call Close after an error too.
func (cluster *Cluster) Start(ctx context.Context) error {
	if !cluster.isInitialized {
		if err := forEachProcess(
			cluster.LedgerNodes[:cluster.Topology.LedgerNodeCount], func(node *Process) error { return node.initializeLedger(ctx) },
		); err != nil {
			return err
		}
		cluster.isInitialized = true
		if err := cluster.saveTopology(); err != nil {
			return err
		}
	}
	for _, process := range slices.Concat(cluster.ListProcesses(), cluster.Agents) {
		if err := process.Start(); err != nil {
			return err
		}
		if cluster.options.IsDetached {
			if err := cluster.recordProcesses(); err != nil {
				return err
			}
		}
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	return cluster.waitForAgents(ctx)
}

// Close stops every process as Process.Stop does, and releases the ports and the directory. It
// returns an error for each process that failed on its own or did not stop cleanly.
func (cluster *Cluster) Close() error {
	defer cluster.releaseResources()
	// Aggregators go first, so that they can still give up their leases.
	return errors.Join(
		forEachProcess(slices.Concat(cluster.Agents, cluster.Aggregators), (*Process).Stop),
		forEachProcess(slices.Concat(cluster.Relays, cluster.Trustees, cluster.LedgerNodes), (*Process).Stop),
	)
}

// Detach replaces Close for a cluster opened with IsDetached, and leaves the processes running.
func (cluster *Cluster) Detach() { cluster.releaseResources() }

func (cluster *Cluster) releaseResources() {
	for _, process := range cluster.ListProcesses() {
		if process.port != nil {
			process.port.Release()
		}
	}
	// Closing the file releases the lock even if it reports an error.
	_ = cluster.lock.Close()
}

// ListProcesses returns the ledger nodes, the trustees, the aggregators and the relays, in that order.
func (cluster *Cluster) ListProcesses() []*Process {
	return slices.Concat(cluster.LedgerNodes, cluster.Trustees, cluster.Aggregators, cluster.Relays)
}

// ListLedgerAddresses returns the host:port of every ledger node.
func (cluster *Cluster) ListLedgerAddresses() []string {
	addresses := make([]string, len(cluster.LedgerNodes))
	for index, node := range cluster.LedgerNodes {
		addresses[index] = node.Address
	}
	return addresses
}

// ListRelayAddresses returns the host:port of each relay that client may use, and nil for another role.
func (cluster *Cluster) ListRelayAddresses(client identity.Principal) (addresses []string) {
	for _, relay := range cluster.Relays {
		if client.Role == identity.RoleClient && relay.Principal.Hospital == client.Hospital {
			addresses = append(addresses, relay.Address)
		}
	}
	return addresses
}

// CheckProcesses returns an error for each process that has exited without Kill or Stop.
func (cluster *Cluster) CheckProcesses() error {
	var failures []error
	for _, process := range slices.Concat(cluster.ListProcesses(), cluster.Agents) {
		failures = append(failures, process.CheckFailure())
	}
	return errors.Join(failures...)
}

// GetUsage returns the sum of every process's usage.
func (cluster *Cluster) GetUsage() Usage {
	var total Usage
	for _, process := range cluster.ListProcesses() {
		usage := process.GetUsage()
		total.CPUTime += usage.CPUTime
		total.PeakMemoryBytes += usage.PeakMemoryBytes
		total.DiskBytesWritten += usage.DiskBytesWritten
	}
	return total
}

// forEachProcess calls action for all processes concurrently, and joins the errors.
func forEachProcess[Item any](processes []Item, action func(Item) error) error {
	failures := make([]error, len(processes))
	var group sync.WaitGroup
	for index, process := range processes {
		group.Go(func() { failures[index] = action(process) })
	}
	group.Wait()
	return errors.Join(failures...)
}

func (cluster *Cluster) getPath(elements ...string) string {
	return filepath.Join(cluster.Directory, filepath.Join(elements...))
}
