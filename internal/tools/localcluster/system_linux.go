package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// newProcessAttributes puts a child in its own process group, so that Ctrl-C reaches only the
// parent, which then stops the cluster in order.
func newProcessAttributes(isDetached bool) *syscall.SysProcAttr {
	if isDetached {
		return &syscall.SysProcAttr{Setsid: true}
	}
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// startOnCPUs starts command with its affinity already set, so that the child's runtime sizes
// GOMAXPROCS from it. The calling goroutine must be locked to its thread.
func startOnCPUs(command *exec.Cmd, cpus []int) error {
	if len(cpus) == 0 {
		return command.Start()
	}
	var original, requested unix.CPUSet
	for _, cpu := range cpus {
		requested.Set(cpu)
	}
	if err := unix.SchedGetaffinity(0, &original); err != nil {
		return fmt.Errorf("get CPU affinity: %w", err)
	}
	if err := unix.SchedSetaffinity(0, &requested); err != nil {
		return fmt.Errorf("set CPU affinity to %v: %w", cpus, err)
	}
	defer func() {
		// This fails only if all of the original CPUs have since been taken away.
		_ = unix.SchedSetaffinity(0, &original)
	}()
	return command.Start()
}

// waitUntilThreadsStop returns once each thread of a process that was sent SIGSTOP has state T.
func waitUntilThreadsStop(pid int) error {
	const (
		// timeout allows for a thread in an fsync, which stops only when the call returns.
		timeout      = 30 * time.Second
		pollInterval = 200 * time.Microsecond
	)
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(timeout)
	for _, thread := range threads {
		// A thread whose state is unreadable has exited.
		for stat, err := thread.Stat(); err == nil && stat.State != "T"; stat, err = thread.Stat() {
			if time.Now().After(deadline) {
				return fmt.Errorf("thread %d has state %s %v after SIGSTOP, expected T", thread.PID, stat.State, timeout)
			}
			time.Sleep(pollInterval)
		}
	}
	return nil
}

// ReadUsage returns the usage of one running process.
func ReadUsage(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	if err := cmp.Or(statErr, statusErr); err != nil {
		return Usage{}, err
	}
	// A kernel without I/O accounting has no counters, which are then zero.
	counters, _ := process.IO()
	return Usage{time.Duration(stat.CPUTime() * float64(time.Second)), status.VmHWM, counters.WriteBytes}, nil
}

// readStartToken returns a value that differs between any two processes that ever have this PID,
// or "" if no process with it is running.
func readStartToken(pid int) (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	process, err := procfs.NewProc(pid)
	var stat procfs.ProcStat
	if err == nil {
		stat, err = process.Stat()
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH):
		return "", nil
	case err != nil:
		return "", err
	case stat.State == "Z" && stat.NumThreads <= 1:
		// A zombie holds its files and locks until its last thread has exited.
		return "", nil
	}
	return fmt.Sprintf("%s/%d", strings.TrimSpace(string(bootID)), stat.Starttime), nil
}
