package localcluster

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestAttachedProcessesDieWithAKilledParent(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	parent := exec.CommandContext(newTestContext(t), os.Args[0], "parent", directory)
	parent.Stderr = os.Stderr
	output, err := parent.StdoutPipe()
	testutil.RequireErrorText(t, err, "")
	testutil.RequireErrorText(t, parent.Start(), "")
	_, err = bufio.NewReader(output).ReadString('\n')
	testutil.RequireErrorText(t, err, "")
	checkRunningCount := func(expectedCount int) error {
		running, _, err := findRunningRecords(directory)
		if err == nil && len(running) != expectedCount {
			err = fmt.Errorf("running processes are %v, expected %d", running, expectedCount)
		}
		return err
	}
	testutil.RequireErrorText(t, checkRunningCount(6), "")
	testutil.RequireErrorText(t, parent.Process.Kill(), "")
	testutil.RequireErrorText(t, parent.Wait(), "signal: killed")
	policy := transport.RetryPolicy{IsRetryable: func(error) bool { return true }}
	testutil.RequireErrorText(t, transport.Retry(newTestContext(t), policy, func(context.Context) error { return checkRunningCount(0) }),
		"")
}

func TestReusedPIDIsNotSignaled(t *testing.T) {
	unrelated := exec.Command("sleep", "60")
	testutil.RequireErrorText(t, unrelated.Start(), "")
	olderToken, err := readStartToken(os.Getppid())
	testutil.RequireErrorText(t, err, "")
	testutil.RequireErrorText(t, processRecord{PID: unrelated.Process.Pid, StartToken: olderToken}.stopProcess(), "")
	testutil.RequireErrorText(t, unrelated.Process.Signal(syscall.SIGUSR1), "")
	testutil.RequireErrorText(t, unrelated.Wait(), "user defined signal 1")
}

func TestProcessOptionsAndUsageSpanRestarts(t *testing.T) {
	t.Parallel()
	var allowedCPUs unix.CPUSet
	testutil.RequireErrorText(t, unix.SchedGetaffinity(0, &allowedCPUs), "")
	cpu := 0
	for !allowedCPUs.IsSet(cpu) {
		cpu++
	}
	cluster := startCluster(
		t,
		Options{Directory: t.TempDir(), Topology: smallTopology, ConfigureProcess: func(process *Process) ProcessOptions {
			if process.Name != "aggregator-0" {
				return ProcessOptions{}
			}
			return ProcessOptions{ProxyURL: "http://" + process.Address, Wrapper: []string{"env", "WRAPPED=yes"}, CPUs: []int{cpu}}
		}},
	)
	process := cluster.Aggregators[0]
	running := process.GetUsage()
	testutil.RequireErrorText(t, process.Kill(), "")
	killed := process.GetUsage()
	if killed.CPUTime == 0 || killed.CPUTime < running.CPUTime || running.PeakMemoryBytes < fakeMemoryBytes ||
		killed.PeakMemoryBytes < running.PeakMemoryBytes {
		t.Errorf("usage is %+v while running and %+v after Kill, expected CPU time and at least %d bytes of memory",
			running, killed, fakeMemoryBytes)
	}
	testutil.RequireErrorText(t, process.Start(), "")
	testutil.RequireErrorText(t, cluster.WaitUntilReady(newTestContext(t)), "")
	testutil.RequireErrorText(t, process.Stop(), "")
	if restarted := process.GetUsage(); restarted.CPUTime <= killed.CPUTime || restarted.PeakMemoryBytes >= 2*killed.PeakMemoryBytes {
		t.Errorf("usage is %+v after one run and %+v after two, expected the sum of CPU times and the maximum of peaks", killed, restarted)
	}
	if log, expected := process.ReadLogTail(), "cpu_count=1 proxy=http://"+process.Address+" wrapped=yes"; strings.Count(
		log,
		expected,
	) != 2 {
		t.Errorf("log is %q, expected %q twice", log, expected)
	}
}

func TestReservedPortsAreNotAssignedAgain(t *testing.T) {
	// Linux draws from under 30,000 ports, so without reservations several would collide.
	const socketCount = 500
	isReserved := map[string]bool{}
	for range socketCount {
		reservation, err := loopback.ReservePort()
		testutil.RequireErrorText(t, err, "")
		defer reservation.Release()
		isReserved[reservation.Address] = true
	}
	for range socketCount {
		listener, err := net.Listen("tcp", loopback.Host+":0")
		testutil.RequireErrorText(t, err, "")
		testutil.RequireErrorText(t, listener.Close(), "")
		if isReserved[listener.Addr().String()] {
			t.Errorf("listener was assigned the reserved address %s", listener.Addr())
		}
	}
	if len(isReserved) != socketCount {
		t.Errorf("%d reservations have %d distinct addresses", socketCount, len(isReserved))
	}
}
