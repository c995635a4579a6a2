package fleet

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/breakdown"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

const usageTimeout = 10 * time.Second

// processUsage is the consumption of one operating system process since its start.
type processUsage struct {
	localcluster.Usage
	PID int
}

// RunMonitor serves, until ctx ends, the usage of this machine's ledger nodes, aggregators and
// trustees whose --config is a file under directory. It needs Linux.
func RunMonitor(ctx context.Context, deployment *identity.Deployment, directory, listenAddress string) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	if _, err := procfs.AllProcs(); err != nil {
		return err
	}
	opened, err := openExchange(deployment, listenAddress, 0)
	if err != nil {
		return err
	}
	defer opened.closeExchange(nil)
	opened.publishFunc(itemUsage, func(int) any { return readMachineUsage(directory) })
	opened.publishFunc(itemMachine, func(int) any { return breakdown.ReadMachine(ctx, "", findServers(directory)) })
	<-ctx.Done()
	return nil
}

// findServers names each server after its configuration, which must be under directory.
func findServers(directory string) (servers []breakdown.Target) {
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		arguments, _ := process.CmdLine()
		index := slices.Index(arguments, "--config") + 1
		if index < 4 || index == len(arguments) || arguments[2] != "run" ||
			!slices.Contains(
				[]identity.Role{identity.RoleLedger, identity.RoleAggregator, identity.RoleTrustee}, identity.Role(arguments[1]),
			) {
			continue
		}
		path := arguments[index]
		if workingDirectory, err := process.Cwd(); err == nil && !filepath.IsAbs(path) {
			path = filepath.Join(workingDirectory, path)
		}
		if strings.HasPrefix(path, directory+string(filepath.Separator)) {
			server := breakdown.Target{Name: strings.TrimSuffix(filepath.Base(path), ".toml"), PID: process.PID}
			if configuration, err := config.Load(path); err == nil {
				server.MetricsAddress = configuration.MetricsAddress
			}
			servers = append(servers, server)
		}
	}
	return servers
}

// readMachineUsage skips a process that exits meanwhile.
func readMachineUsage(directory string) map[string]processUsage {
	usages := map[string]processUsage{}
	for _, server := range findServers(directory) {
		if usage, err := localcluster.ReadUsage(server.PID); err == nil {
			usages[server.Name] = processUsage{usage, server.PID}
		}
	}
	return usages
}

// readMachines reads the coordinator's machine and each monitor's. One that does not answer has no counters.
func (local *member) readMachines(ctx context.Context) []history.Machine {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	machines := make([]history.Machine, len(local.MonitorAddresses))
	var reads sync.WaitGroup
	for index, address := range local.MonitorAddresses {
		reads.Go(func() {
			machines[index], _ = fetchItem[history.Machine](ctx, local.exchange, address, itemMachine)
			machines[index].Name = address
		})
	}
	own := breakdown.ReadMachine(ctx, local.MemberAddresses[0], []breakdown.Target{{Name: "coordinator", PID: os.Getpid()}})
	reads.Wait()
	return append(machines, own)
}

// readServiceUsage asks every monitor once, and describes those that did not answer.
func (local *member) readServiceUsage(ctx context.Context) (usages map[string]processUsage, omissions []string) {
	if len(local.MonitorAddresses) == 0 {
		return nil, []string{"usage: no monitor was given, so the service's CPU, memory and disk were not measured"}
	}
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	var (
		reads sync.WaitGroup
		mutex sync.Mutex // guards the results
	)
	usages = map[string]processUsage{}
	for _, address := range local.MonitorAddresses {
		reads.Go(func() {
			machine, err := fetchItem[map[string]processUsage](ctx, local.exchange, address, itemUsage)
			mutex.Lock()
			defer mutex.Unlock()
			if maps.Copy(usages, machine); err != nil {
				omissions = append(omissions, fmt.Sprintf("usage: the monitor at %s did not answer", address))
			}
		})
	}
	reads.Wait()
	slices.Sort(omissions)
	return usages, omissions
}

// recordUsageDifference stores the service's consumption between two readings in usage, and
// describes the processes that did not run throughout.
func recordUsageDifference(before, after map[string]processUsage, usage *history.Usage) (omissions []string) {
	var interrupted []string
	for name, earlier := range before {
		if after[name].PID != earlier.PID {
			interrupted = append(interrupted, name)
		}
	}
	usage.ProcessCPUTimes = map[string]time.Duration{}
	for name, process := range after {
		if earlier := before[name]; earlier.PID == process.PID {
			process.CPUTime -= earlier.CPUTime
			process.DiskBytesWritten -= earlier.DiskBytesWritten
		}
		usage.ProcessCPUTimes[name] = process.CPUTime
		usage.ServiceCPUTime += process.CPUTime
		usage.DiskBytesWritten += process.DiskBytesWritten
		usage.PeakServiceMemoryBytes += process.PeakMemoryBytes
	}
	if slices.Sort(interrupted); len(interrupted) > 0 {
		omissions = append(omissions,
			"usage: these processes ended, and count only from their last restart: "+strings.Join(interrupted, ", "))
	}
	return omissions
}
