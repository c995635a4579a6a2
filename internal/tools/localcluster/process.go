package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
)

// stopTimeout is the time between SIGTERM and SIGKILL.
const stopTimeout = 15 * time.Second

// ProcessOptions change how one process runs, at every start.
type ProcessOptions struct {
	// ProxyURL becomes the configuration's proxy, for all of the process's outbound connections.
	ProxyURL string
	// MetricsAddress becomes the configuration's metrics_address.
	MetricsAddress string
	// SameBootDirectory becomes a ledger node's same_boot_directory.
	SameBootDirectory string
	// Wrapper is a command and its arguments, to which the pomona command line is appended. It must
	// exec that command line in its own process, as env, taskset and "strace -D" do, because signals
	// and usage apply to that process alone.
	Wrapper []string
	// CPUs are the only CPUs that the process may run on. Empty means the caller's.
	CPUs []int
	// Environment holds NAME=VALUE entries to add to the caller's environment.
	Environment []string
}

// Usage is resource consumption, over all of a process's starts.
type Usage struct {
	// CPUTime is user plus system time.
	CPUTime time.Duration
	// PeakMemoryBytes is the highest resident set size that GetUsage, Kill or Stop has observed.
	PeakMemoryBytes  uint64
	DiskBytesWritten uint64
}

func (usage Usage) addRun(run Usage) Usage {
	return Usage{
		usage.CPUTime + run.CPUTime,
		max(usage.PeakMemoryBytes, run.PeakMemoryBytes),
		usage.DiskBytesWritten + run.DiskBytesWritten,
	}
}

// Process is one server of a cluster. It keeps its address and files across restarts.
type Process struct {
	// Name is "ledger-1", "aggregator-0", "trustee-0" and so on.
	Name string
	// Index is the position in Cluster.LedgerNodes, Aggregators, Trustees or Relays.
	Index     int
	Principal identity.Principal
	// IsStandby marks a ledger node that is not one of the cluster's first.
	IsStandby bool
	// Zone is empty if the cluster has no zones.
	Zone string
	// Address is host:port.
	Address                            string
	ConfigPath, DataDirectory, LogPath string

	binaryPath string
	isDetached bool
	options    ProcessOptions
	port       *loopback.Reservation
	// archive is set for a ledger node. Its configuration has that table unless adaptedBinaryPath is of an earlier release.
	archive           *config.Archive
	adaptedBinaryPath string

	mutex sync.Mutex // guards the fields below, and those of run
	// run is nil while the process is not running.
	run       *processRun
	pastUsage Usage
	// failure describes the latest run's exit, unless it was requested and clean.
	failure error
}

// processRun is one operating system process.
type processRun struct {
	handle *os.Process
	// requestedSignal is what Kill or Stop sent, or 0.
	requestedSignal syscall.Signal
	// usage is the latest sample.
	usage Usage
	// exited is closed once the process has been reaped and its Process updated.
	exited chan struct{}
}

func (cluster *Cluster) newProcess(name string, index int, principal identity.Principal) *Process {
	return &Process{
		Name:          name,
		Index:         index,
		Principal:     principal,
		Zone:          cluster.Topology.GetZone(index),
		ConfigPath:    cluster.GetConfigPath(name),
		DataDirectory: cluster.getPath(provision.DataDirectoryName, name),
		LogPath:       cluster.getPath(logDirectoryName, name+".log"),
		binaryPath:    cluster.options.BinaryPath,
		isDetached:    cluster.options.IsDetached,
	}
}

// initializeLedger runs "pomona ledger init" on an empty data directory. The cluster must never have started.
func (process *Process) initializeLedger(ctx context.Context) error {
	if err := errors.Join(os.RemoveAll(process.DataDirectory), os.RemoveAll(process.ConfigPath+ledgeridentity.MarkerSuffix)); err != nil {
		return err
	}
	if err := process.adaptConfigToBinary(); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, process.binaryPath, "ledger", "init", "--config", process.ConfigPath)
	command.Env = append(os.Environ(), process.options.Environment...)
	command.SysProcAttr = newProcessAttributes(false)
	// See superviseCommand for the reason.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("initialize %s: %w: %s", process.Name, err, bytes.TrimSpace(output))
	}
	return nil
}

// Start runs the process, and does not wait until it is ready. It is an error if it is running.
func (process *Process) Start() error {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if process.run != nil {
		return fmt.Errorf("start %s: already running with PID %d", process.Name, process.run.handle.Pid)
	}
	if err := process.adaptConfigToBinary(); err != nil {
		return err
	}
	logFile, err := os.OpenFile(process.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, privateFileMode)
	if err != nil {
		return err
	}
	defer logFile.Close()
	arguments := slices.Concat(process.options.Wrapper,
		[]string{process.binaryPath, process.getCommandName(), "run", "--config", process.ConfigPath})
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), process.options.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes(process.isDetached)

	process.port.PrepareForListener()
	startResult := make(chan error)
	go process.superviseCommand(command, startResult)
	if err := <-startResult; err != nil {
		return fmt.Errorf("start %s: %w", process.Name, err)
	}
	process.run, process.failure = &processRun{handle: command.Process, exited: make(chan struct{})}, nil
	return nil
}

// superviseCommand starts command and records its exit. It keeps one thread throughout, because a
// child inherits its CPU affinity from the thread that starts it, and receives the parent-death
// signal when that thread, not the whole parent, ends.
func (process *Process) superviseCommand(command *exec.Cmd, startResult chan<- error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := startOnCPUs(command, process.options.CPUs)
	startResult <- err
	if err != nil {
		return
	}
	// ProcessState holds everything that Wait's error would.
	_ = command.Wait()
	state := command.ProcessState

	process.mutex.Lock()
	defer process.mutex.Unlock()
	// Maxrss is unusable: across exec, Linux carries over the parent's resident set size.
	const bytesPerBlock = 512
	process.pastUsage = process.pastUsage.addRun(Usage{
		CPUTime:          state.UserTime() + state.SystemTime(),
		DiskBytesWritten: uint64(state.SysUsage().(*syscall.Rusage).Oublock) * bytesPerBlock,
	})
	// A process dies of SIGTERM itself if it has not yet installed its handler.
	requestedSignal := process.run.requestedSignal
	if requestedSignal == 0 || (!state.Success() && state.Sys().(syscall.WaitStatus).Signal() != requestedSignal) {
		process.failure = fmt.Errorf("%s exited unexpectedly (%s); %s ends with:\n%s",
			process.Name, state, process.LogPath, process.ReadLogTail())
	}
	close(process.run.exited)
	process.run = nil
}

// GetPID returns the process ID, or false if the process is not running.
func (process *Process) GetPID() (pid int, isRunning bool) {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if process.run == nil {
		return 0, false
	}
	return process.run.handle.Pid, true
}

// Signal sends a signal such as SIGCONT. To end the process use Kill or Stop; any other
// exit counts as a failure.
func (process *Process) Signal(signal syscall.Signal) error {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if process.run == nil {
		return fmt.Errorf("send signal %q to %s: %w", signal, process.Name, os.ErrProcessDone)
	}
	return process.run.handle.Signal(signal)
}

// Pause sends SIGSTOP and, on Linux, waits until every thread has stopped. The signal alone is
// asynchronous: until the thread that receives it is scheduled, the others keep serving requests.
func (process *Process) Pause() error {
	if err := process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	pid, _ := process.GetPID()
	return waitUntilThreadsStop(pid)
}

// Kill sends SIGKILL, if the process is running, and waits for it to exit. It returns
// CheckFailure's result, so an earlier crash is not hidden.
func (process *Process) Kill() error {
	<-process.requestExit(syscall.SIGKILL)
	return process.CheckFailure()
}

// Stop is Kill with SIGTERM. It resumes a paused process, and kills one that has not exited
// after 15 s, which is an error.
func (process *Process) Stop() error {
	select {
	case <-process.requestExit(syscall.SIGTERM):
		return process.CheckFailure()
	case <-time.After(stopTimeout):
		<-process.requestExit(syscall.SIGKILL)
		return fmt.Errorf("%s was killed, because it did not exit within %s of SIGTERM", process.Name, stopTimeout)
	}
}

// Restart is Kill and then Start.
func (process *Process) Restart() error {
	if err := process.Kill(); err != nil {
		return err
	}
	return process.Start()
}

// requestExit sends signal, and returns a channel that is closed once the process is not running.
func (process *Process) requestExit(signal syscall.Signal) <-chan struct{} {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if process.run == nil {
		exited := make(chan struct{})
		close(exited)
		return exited
	}
	process.sampleUsage()
	process.run.requestedSignal = signal
	// Signaling a child fails only if it has exited, which superviseCommand reports.
	_ = process.run.handle.Signal(signal)
	_ = process.run.handle.Signal(syscall.SIGCONT)
	return process.run.exited
}

// CheckFailure returns an error, with the end of the log, if the latest run exited without Kill or
// Stop, or with a nonzero code.
func (process *Process) CheckFailure() error {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	return process.failure
}

// GetUsage returns the usage of all runs so far. CPU time has a resolution of 10 ms.
func (process *Process) GetUsage() Usage {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	return process.sampleUsage()
}

// sampleUsage also retains the current run's peak memory, which cannot be read after its exit. The
// caller holds mutex.
func (process *Process) sampleUsage() Usage {
	if process.run == nil {
		return process.pastUsage
	}
	// The read fails between the process's exit and superviseCommand's update.
	if usage, err := ReadUsage(process.run.handle.Pid); err == nil {
		process.run.usage = usage
	}
	total := process.pastUsage.addRun(process.run.usage)
	process.pastUsage.PeakMemoryBytes = total.PeakMemoryBytes
	return total
}

// ReadLogTail returns the last 4 kB of the process's log, or the reason that it is unreadable.
func (process *Process) ReadLogTail() string {
	const tailBytes = 4 << 10
	logFile, err := os.Open(process.LogPath)
	if err != nil {
		return err.Error()
	}
	defer logFile.Close()
	// Seek fails for a shorter file, which is then read from its start.
	_, _ = logFile.Seek(-tailBytes, io.SeekEnd)
	tail, err := io.ReadAll(io.LimitReader(logFile, tailBytes))
	if err != nil {
		return err.Error()
	}
	return string(bytes.TrimSpace(tail))
}
