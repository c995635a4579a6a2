package bench

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/fault"
	"github.com/pomona-consortium/pomona/internal/verify/bench/generator"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/subprocess"
)

// usageSnapshot is the consumption of every process since its first start.
type usageSnapshot struct {
	// service is keyed by process name.
	service                        map[string]localcluster.Usage
	relayCPUTime, generatorCPUTime time.Duration
	stealTime, machineTime         time.Duration
}

// readUsage counts the CPU time of the harness's subprocesses as the generator's.
func readUsage(cluster *localcluster.Cluster, load *generator.Generator, injector *fault.Injector) usageSnapshot {
	injectorCPUTime, _ := injector.GetSubprocessCPUTime() // Injector.Finish reports the error.
	snapshot := usageSnapshot{
		service:          map[string]localcluster.Usage{},
		generatorCPUTime: subprocess.ReadOwnCPUTime() + load.GetSubprocessCPUTime() + injectorCPUTime,
	}
	snapshot.stealTime, snapshot.machineTime = readMachineTimes()
	for _, process := range cluster.ListProcesses() {
		if process.Principal.Role == identity.RoleRelay {
			snapshot.relayCPUTime += process.GetUsage().CPUTime
		} else {
			snapshot.service[process.Name] = process.GetUsage()
		}
	}
	return snapshot
}

// readMachineTimes adds the times of all CPUs since boot. Both are 0 on a system without /proc.
func readMachineTimes() (stealTime, machineTime time.Duration) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := fileSystem.Stat()
	total := stat.CPUTotal
	machineSeconds := total.User + total.Nice + total.System + total.Idle + total.Iowait + total.IRQ + total.SoftIRQ + total.Steal
	return time.Duration(total.Steal * float64(time.Second)), time.Duration(machineSeconds * float64(time.Second))
}

// recordDifference stores in usage what was consumed between earlier and snapshot.
func (snapshot usageSnapshot) recordDifference(earlier usageSnapshot, usage *history.Usage) {
	usage.GeneratorCPUTime = snapshot.generatorCPUTime - earlier.generatorCPUTime
	usage.RelayCPUTime = snapshot.relayCPUTime - earlier.relayCPUTime
	usage.StealTime, usage.MachineTime = snapshot.stealTime-earlier.stealTime, snapshot.machineTime-earlier.machineTime
	usage.ProcessCPUTimes = map[string]time.Duration{}
	for name, process := range snapshot.service {
		usage.ProcessCPUTimes[name] = process.CPUTime - earlier.service[name].CPUTime
		usage.ServiceCPUTime += usage.ProcessCPUTimes[name]
		usage.DiskBytesWritten += process.DiskBytesWritten - earlier.service[name].DiskBytesWritten
		usage.PeakServiceMemoryBytes += process.PeakMemoryBytes
	}
}
