package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// ErrAlreadyRunning is Open's error for a detached cluster whose processes are all running.
var ErrAlreadyRunning = errors.New("cluster is already running")

const (
	recordFileName      = "processes.json"
	recordFormatVersion = 1
)

// recordFile is the layout of processes.json.
type recordFile struct {
	FormatVersion int             `json:"format_version"`
	Processes     []processRecord `json:"processes"`
}

// processRecord identifies a detached process. PID is 0 if it was not started.
type processRecord struct {
	Name string        `json:"name"`
	Role identity.Role `json:"role"`
	PID  int           `json:"pid"`
	// StartToken distinguishes the process from a later one with the same PID.
	StartToken string `json:"start_token"`
}

func (cluster *Cluster) recordProcesses() error {
	file := recordFile{FormatVersion: recordFormatVersion}
	for _, process := range slices.Concat(cluster.ListProcesses(), cluster.Agents) {
		record := processRecord{Name: process.Name, Role: process.Principal.Role}
		if pid, isRunning := process.GetPID(); isRunning {
			startToken, err := readStartToken(pid)
			if err != nil {
				return fmt.Errorf("identify %s: %w", process.Name, err)
			}
			record.PID, record.StartToken = pid, startToken
		}
		file.Processes = append(file.Processes, record)
	}
	data, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	return config.WriteSyncedFile(filepath.Join(cluster.Directory, recordFileName), append(data, '\n'), privateFileMode)
}

// findRunningRecords returns the recorded processes that are running, and how many were recorded.
func findRunningRecords(directory string) (running []processRecord, recordCount int, err error) {
	path := filepath.Join(directory, recordFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	}
	if err != nil {
		return nil, 0, err
	}
	var file recordFile
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, 0, fmt.Errorf("%s: %w", path, err)
	}
	if file.FormatVersion != recordFormatVersion {
		return nil, 0, fmt.Errorf("%s: format_version is %d, expected %d", path, file.FormatVersion, recordFormatVersion)
	}
	for _, record := range file.Processes {
		isRunning, err := record.checkRunning()
		if err != nil {
			return nil, 0, err
		}
		if isRunning {
			running = append(running, record)
		}
	}
	return running, len(file.Processes), nil
}

func (record processRecord) checkRunning() (bool, error) {
	if record.PID <= 0 || record.StartToken == "" {
		return false, nil
	}
	startToken, err := readStartToken(record.PID)
	if err != nil {
		return false, fmt.Errorf("identify %s with PID %d: %w", record.Name, record.PID, err)
	}
	return startToken == record.StartToken, nil
}

// stopProcess sends SIGTERM, and SIGKILL after stopTimeout, and waits until the process has exited.
func (record processRecord) stopProcess() error {
	// The handle is taken before the token is checked. On Linux it is a pidfd, so it cannot come to
	// refer to a later process with the same PID.
	handle, err := os.FindProcess(record.PID)
	if err != nil {
		return err
	}
	defer handle.Release() //nolint:errcheck // Release cannot fail on Unix.
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		if isRunning, err := record.checkRunning(); !isRunning {
			return err
		}
		if err := errors.Join(handle.Signal(signal), handle.Signal(syscall.SIGCONT)); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return fmt.Errorf("stop %s with PID %d: %w", record.Name, record.PID, err)
		}
		for deadline := time.Now().Add(stopTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if isRunning, err := record.checkRunning(); !isRunning {
				return err
			}
		}
	}
	return fmt.Errorf("%s with PID %d is still running %s after SIGKILL", record.Name, record.PID, stopTimeout)
}

func stopRecords(directory string, running []processRecord) error {
	// As in Cluster.Close, aggregators go first. Stopping one again has no effect.
	aggregators := slices.DeleteFunc(slices.Clone(running),
		func(record processRecord) bool { return record.Role != identity.RoleAggregator })
	if err := errors.Join(
		forEachProcess(aggregators, processRecord.stopProcess), forEachProcess(running, processRecord.stopProcess),
	); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(directory, recordFileName))
}

// stopPartialCluster stops what remains of a detached cluster that has lost some processes, since
// all of them are about to get new ports. It also stops a cluster that lacks a requested runner.
func (cluster *Cluster) stopPartialCluster() error {
	running, recordCount, err := findRunningRecords(cluster.Directory)
	if err != nil || recordCount == 0 {
		return err
	}
	agentCount := 0
	for _, record := range running {
		if record.Role == identity.RoleClient {
			agentCount++
		}
	}
	if len(running) == recordCount && agentCount >= len(cluster.Agents) {
		return fmt.Errorf("%s: %w", cluster.Directory, ErrAlreadyRunning)
	}
	return stopRecords(cluster.Directory, running)
}

// StopDetached stops the detached cluster in directory, and returns how many of its processes were
// running. Keys and data remain.
func StopDetached(directory string) (stoppedCount int, err error) {
	if _, err := os.Stat(filepath.Join(directory, topologyFileName)); err != nil {
		return 0, fmt.Errorf("%s is not a cluster's directory: %w", directory, err)
	}
	lock, err := lockDirectory(directory)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	running, _, err := findRunningRecords(directory)
	if err != nil {
		return 0, err
	}
	return len(running), stopRecords(directory, running)
}
