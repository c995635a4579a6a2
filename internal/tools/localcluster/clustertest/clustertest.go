// Package clustertest starts a local cluster of real pomona processes for a test.
package clustertest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
)

const startTimeout = 2 * time.Minute

// RaceEnvironment makes a process exit at its first data race, which then fails the test, and
// removes the race detector's delay of one second at exit. Up to the threshold, the detector overwrites an allocation's
// shadow memory instead of mapping it again, which would flush the TLBs once for each page. The threshold is below the
// size of the blocks that package memory reserves and never touches. See journal/race-detector-stalls.md.
const RaceEnvironment = "GORACE=halt_on_error=1 atexit_sleep_ms=0 clear_shadow_mmap_threshold=25165824"

// moduleDirectory is found at startup, before a test can change the working directory.
var moduleDirectory, errModuleDirectory = findModuleDirectory()

func findModuleDirectory() (string, error) {
	directory, err := os.Getwd()
	if err != nil {
		return "", err
	}
	for ; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil {
			return directory, nil
		}
	}
	return "", errors.New("found no go.mod in the working directory or above it")
}

// buildBinary builds into bin/test, where the go command finds an up-to-date binary and skips the
// link. So all test packages share one build, and none has a file to clean up.
var buildBinary = sync.OnceValues(func() (string, error) {
	if errModuleDirectory != nil {
		return "", errModuleDirectory
	}
	arguments, variant := []string{"build", "-buildvcs=false"}, "plain"
	if buildInfo, found := debug.ReadBuildInfo(); found &&
		slices.Contains(buildInfo.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		arguments, variant = append(arguments, "-race"), "race"
	}
	// The build inherits GOEXPERIMENT, and must not replace a binary that has other kernels.
	variant += "-" + kernel.GetImplementationName()
	binaryPath := filepath.Join(moduleDirectory, "bin", "test", variant, "pomona")
	if err := os.MkdirAll(filepath.Dir(binaryPath), 0o755); err != nil {
		return "", err
	}
	lock := flock.New(binaryPath + ".lock")
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	command := exec.Command("go", append(arguments, "-o", binaryPath, "./cmd/pomona")...)
	command.Dir = moduleDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%s: %w\n%s", strings.Join(command.Args, " "), err, output)
	}
	return binaryPath, nil
})

// BuildBinary returns the path of a current pomona binary, with the race detector if the test has it.
func BuildBinary(t testing.TB) string {
	t.Helper()
	binaryPath, err := buildBinary()
	if err != nil {
		t.Fatalf("build pomona: %v", err)
	}
	return binaryPath
}

// Start returns a ready cluster. Directory defaults to a temporary one, and BinaryPath to
// BuildBinary's. When the test ends the cluster is closed; a process that crashed, had a data race
// or did not stop cleanly fails the test, and a failed test logs the end of every process's log.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.BinaryPath == "" {
		options.BinaryPath = BuildBinary(t)
	}
	configureProcess := options.ConfigureProcess
	options.ConfigureProcess = func(process *localcluster.Process) (processOptions localcluster.ProcessOptions) {
		if configureProcess != nil {
			processOptions = configureProcess(process)
		}
		processOptions.Environment = append([]string{RaceEnvironment}, processOptions.Environment...)
		return processOptions
	}
	cluster, err := localcluster.Open(options)
	if err != nil {
		t.Fatalf("open cluster: %v", err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Errorf("close cluster: %v", err)
		}
		LogTailsOnFailure(t, cluster)
	})
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if err := cluster.Start(ctx); err != nil {
		t.Fatalf("start cluster: %v", err)
	}
	return cluster
}

// LogTailsOnFailure logs the end of every process's log if the test has failed.
func LogTailsOnFailure(t testing.TB, cluster *localcluster.Cluster) {
	if t.Failed() {
		for _, process := range cluster.ListProcesses() {
			t.Logf("log of %s ends with:\n%s", process.Name, process.ReadLogTail())
		}
	}
}

// LoadConfig loads the configuration that Cluster.GetConfigPath gives for name, such as "admin".
func LoadConfig(t testing.TB, cluster *localcluster.Cluster, name string) *config.Config {
	t.Helper()
	loaded, err := config.Load(cluster.GetConfigPath(name))
	if err != nil {
		t.Fatalf("load configuration: %v", err)
	}
	return loaded
}
