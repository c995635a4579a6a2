package daemon

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/study/bundle"
	"github.com/pomona-consortium/pomona/internal/training/sandbox"
)

// The runner's files are in the agent's data directory. Only logs/ and runner/weights/ have anything that the ledger lacks.
//
//	runner/code/STUDY/      the bundle of a running program
//	runner/weights/SHA256   frozen weights, which the hospital has added
//	logs/STUDY.log          a program's output, after that in STUDY.log.1
const (
	sharedDirectoryName  = "runner"
	codeDirectoryName    = "code"
	weightsDirectoryName = "weights"
	logDirectoryName     = "logs"
)

// runner has what the programs of a daemon's bundles share. It is safe for concurrent use.
type runner struct {
	loaded      *config.Config
	environment *sandbox.Environment
	cores       *coreQueue
	// startSlots bounds the programs that load their data at once, so that they leave CPU for the others' rounds.
	startSlots *semaphore.Weighted

	mutex  sync.Mutex // guards server
	server *sandbox.Server
}

// startRunner fails, and says what to install, unless a program runs in the sandbox. The caller must call close.
func startRunner(ctx context.Context, loaded *config.Config) (*runner, error) {
	settings, sharedDirectory := loaded.Runner, filepath.Join(loaded.Agent.DataDirectory, sharedDirectoryName)
	if err := createSharedDirectories(loaded); err != nil {
		return nil, err
	}
	environment, err := sandbox.FindEnvironment(ctx, sandbox.Options{
		Bubblewrap: settings.Bubblewrap, Python: settings.Python, PythonPath: settings.PythonPath, SharedDirectory: sharedDirectory,
		MaxMemoryBytes: int64(settings.MaxMemoryMiB) << 20, MaxProcessCount: settings.MaxProcessCount, ThreadCount: settings.CoresPerProgram,
	})
	if err != nil {
		return nil, err
	}
	err = environment.CheckHidden(
		loaded.Path, loaded.PrivateKeyPath, loaded.Agent.DataDirectory, loaded.Agent.AccountDirectory, loaded.Agent.SocketPath)
	if err != nil {
		return nil, err
	}
	programCount := settings.CoreCount / settings.CoresPerProgram
	runner := &runner{
		loaded: loaded, environment: environment, cores: &coreQueue{freeCount: programCount}, startSlots: semaphore.NewWeighted(int64(programCount)),
	}
	_, err = runner.getServer(ctx)
	return runner, err
}

// createSharedDirectories lets all users read them, as the sandbox requires. Their parent is private.
func createSharedDirectories(loaded *config.Config) error {
	err := config.CreatePrivateDirectory(loaded.Agent.DataDirectory)
	for _, name := range []string{"", codeDirectoryName, weightsDirectoryName} {
		path := filepath.Join(loaded.Agent.DataDirectory, sharedDirectoryName, name)
		err = cmp.Or(err, os.MkdirAll(path, 0o700), os.Chmod(path, 0o755), config.InheritDirectoryOwner(path))
	}
	return err
}

// getServer replaces a server that has exited.
func (runner *runner) getServer(ctx context.Context) (*sandbox.Server, error) {
	runner.mutex.Lock()
	defer runner.mutex.Unlock()
	if runner.server == nil || runner.server.HasExited() {
		server, err := runner.environment.StartServer(ctx)
		if err != nil {
			return nil, err
		}
		runner.server = server
	}
	return runner.server, nil
}

func (runner *runner) close() {
	runner.mutex.Lock()
	defer runner.mutex.Unlock()
	runner.server.Close()
}

// extractCode returns the mounts of a study's sandbox, and the path in it of each file of frozen weights.
func (runner *runner) extractCode(study string, code *bundle.Bundle) (sourcesByPath, weightsPathsByName map[string]string, err error) {
	sourcesByPath, weightsPathsByName = map[string]string{codePath: filepath.Join(codeDirectoryName, study)}, map[string]string{}
	for name, digest := range code.FrozenWeights {
		if err := CheckWeights(runner.loaded, digest); err != nil {
			return nil, nil, fmt.Errorf("frozen weights %q: %w", name, err)
		}
		weightsPathsByName[name] = filepath.Join(weightsPath, name)
		sourcesByPath[weightsPathsByName[name]] = getWeightsSource(digest)
	}
	directory := runner.getCodeDirectory(study)
	return sourcesByPath, weightsPathsByName, cmp.Or(os.RemoveAll(directory), code.Extract(directory))
}

func (runner *runner) getCodeDirectory(study string) string {
	return filepath.Join(runner.loaded.Agent.DataDirectory, sharedDirectoryName, codeDirectoryName, study)
}

func getWeightsSource(digest bundle.Digest) string {
	return filepath.Join(weightsDirectoryName, hex.EncodeToString(digest[:]))
}

func getWeightsPath(loaded *config.Config, digest bundle.Digest) string {
	return filepath.Join(loaded.Agent.DataDirectory, sharedDirectoryName, getWeightsSource(digest))
}

// CheckWeights returns an error unless the agent has an intact file with digest.
func CheckWeights(loaded *config.Config, digest bundle.Digest) error {
	if stored, err := bundle.ComputeFileDigest(getWeightsPath(loaded, digest)); err != nil || stored != digest {
		return fmt.Errorf("the agent has no file with SHA-256 %x: get it from the researcher, and run 'pomona agent add-weights FILE'", digest)
	}
	return nil
}

// AddWeights copies a file to where the programs that name its digest can read it.
func AddWeights(loaded *config.Config, path string) (bundle.Digest, error) {
	digest, err := bundle.ComputeFileDigest(path)
	if err := cmp.Or(err, createSharedDirectories(loaded)); err != nil {
		return digest, err
	}
	return digest, config.ReplaceFiles([]string{getWeightsPath(loaded, digest)}, 0o644, func(_ string, file *os.File) error {
		source, err := os.Open(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, source)
		return errors.Join(err, source.Close(), file.Chmod(0o644))
	})
}
