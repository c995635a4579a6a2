// Package slowsync delays the fsync and fdatasync calls of a child process, without privileges and
// without the child's cooperation.
//
// The child starts as a wrapper: the current executable, whose main function must first call
// [RunWrapperIfRequested]. The wrapper installs a seccomp filter that reports those two calls, passes
// the filter's listener to the parent's [Supervisor], and execs the real command. The supervisor lets
// each call continue, at once or after the delay, from a process of its own. This needs Linux 5.8 or later.
package slowsync

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/subprocess"
)

const (
	wrapperArgument = "exec-with-sync-filter"
	processName     = "sync-supervisor"
)

// Supervisor controls the processes that were started with its wrapper.
type Supervisor struct {
	// Wrapper is the command line to put before the child's.
	Wrapper []string

	*subprocess.Process
	directory string
}

// NewSupervisor returns a supervisor with no delay. The caller must call Close.
func NewSupervisor() (*Supervisor, error) {
	if errUnsupported != nil {
		return nil, errUnsupported
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "slowsync")
	if err != nil {
		return nil, err
	}
	socketPath := filepath.Join(directory, "socket")
	process, err := subprocess.Start(processName)
	if err == nil {
		err = process.CallMethod("AcceptProcesses", socketPath, nil)
	}
	supervisor := &Supervisor{Wrapper: []string{executable, wrapperArgument, socketPath}, Process: process, directory: directory}
	if err != nil {
		return nil, errors.Join(err, supervisor.Close())
	}
	return supervisor, nil
}

// SetDelay sets how long each later call waits before it runs.
func (supervisor *Supervisor) SetDelay(delay time.Duration) error {
	return supervisor.CallMethod("SetDelay", delay, nil)
}

// GetDelayedCount returns the number of calls that have been delayed, or 0 if the supervisor has exited.
func (supervisor *Supervisor) GetDelayedCount() (count int64) {
	_ = supervisor.CallMethod("GetDelayedCount", false, &count)
	return count
}

// Close ends the supervisor. The later calls of a process that still runs fail with ENOSYS.
func (supervisor *Supervisor) Close() error {
	supervisor.Process.Close()
	return os.RemoveAll(supervisor.directory)
}

// service runs in the supervisor's process.
type service struct{ delay, delayedCount atomic.Int64 }

func (supervisor *service) AcceptProcesses(socketPath string, _ *bool) error {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socketPath})
	if err != nil {
		return err
	}
	go func() {
		for {
			conn, err := listener.AcceptUnix()
			if err != nil {
				return
			}
			go supervisor.superviseProcess(conn)
		}
	}()
	return nil
}

func (supervisor *service) SetDelay(delay time.Duration, _ *bool) error {
	supervisor.delay.Store(int64(delay))
	return nil
}

func (supervisor *service) GetDelayedCount(_ bool, count *int64) error {
	*count = supervisor.delayedCount.Load()
	return nil
}

// RunWrapperIfRequested does not return if this process was started as a [Supervisor] or its Wrapper.
func RunWrapperIfRequested() {
	subprocess.ServeIfRequested(processName, func() any { return new(service) })
	if len(os.Args) < 4 || os.Args[1] != wrapperArgument {
		return
	}
	err := execWithFilter(os.Args[2], os.Args[3:])
	fmt.Fprintf(os.Stderr, "run %s with a seccomp filter: %v\n", os.Args[3], err)
	os.Exit(1)
}
