//go:build !linux

package localcluster

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
)

// The functions of this file are documented in system_linux.go.

func newProcessAttributes(isDetached bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: isDetached, Setpgid: !isDetached}
}

func startOnCPUs(command *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		return fmt.Errorf("set CPU affinity to %v: %w", cpus, errors.ErrUnsupported)
	}
	return command.Start()
}

func waitUntilThreadsStop(int) error { return nil }

func ReadUsage(int) (Usage, error) { return Usage{}, errors.ErrUnsupported }

func readStartToken(pid int) (string, error) {
	command := exec.Command("ps", "-o", "state=", "-o", "lstart=", "-p", strconv.Itoa(pid))
	command.Env = []string{"LC_ALL=C", "TZ=UTC"}
	output, err := command.Output()
	// ps exits with an error if there is no such process.
	if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited {
		return "", err
	}
	fields := strings.Fields(string(output))
	if len(fields) == 0 || strings.HasPrefix(fields[0], "Z") {
		return "", nil
	}
	return strings.Join(fields[1:], " "), nil
}
