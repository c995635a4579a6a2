package config

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"strings"
)

// Runner holds the settings with which an agent runs studies' bundles. Load gives each zero field its default.
type Runner struct {
	// Python has the package pomona and PyTorch. It and Bubblewrap are paths, or names in PATH: python3 and bwrap by default.
	Python     string `toml:"python,omitempty"`
	Bubblewrap string `toml:"bubblewrap,omitempty"`
	// PythonPath has directories of further packages.
	PythonPath []string `toml:"python_path,omitempty"`
	// CoreCount is for all programs together, and defaults to the CPUs that the agent may use. Each program computes on
	// CoresPerProgram of them, 1 by default.
	CoreCount       int `toml:"core_count,omitempty"`
	CoresPerProgram int `toml:"cores_per_program,omitempty"`
	// These bound each program.
	MaxMemoryMiB    int `toml:"max_memory_mib,omitempty"`
	MaxProcessCount int `toml:"max_process_count,omitempty"`
}

func (config *Config) completeRunner() error {
	runner := config.Runner
	if runner == nil {
		return nil
	}
	if config.Agent == nil {
		return errors.New("table [runner] requires the table [agent]")
	}
	runner.Python, runner.Bubblewrap = cmp.Or(runner.Python, "python3"), cmp.Or(runner.Bubblewrap, "bwrap")
	for _, program := range []*string{&runner.Python, &runner.Bubblewrap} {
		if strings.Contains(*program, "/") {
			*program = config.resolvePath(*program)
		}
	}
	for index, path := range runner.PythonPath {
		runner.PythonPath[index] = config.resolvePath(path)
	}
	runner.CoresPerProgram = cmp.Or(runner.CoresPerProgram, 1)
	runner.CoreCount = cmp.Or(runner.CoreCount, runtime.GOMAXPROCS(0))
	runner.MaxMemoryMiB = cmp.Or(runner.MaxMemoryMiB, 4096)
	// Each core has a worker process, and the main process may have a pool of as many threads.
	runner.MaxProcessCount = cmp.Or(runner.MaxProcessCount, 64+2*runner.CoresPerProgram)
	for _, setting := range []struct {
		key                       string
		value, minValue, maxValue int
	}{
		{"core_count", runner.CoreCount, 1, 4096},
		{"cores_per_program", runner.CoresPerProgram, 1, runner.CoreCount},
		{"max_memory_mib", runner.MaxMemoryMiB, 256, 1 << 24},
		{"max_process_count", runner.MaxProcessCount, 16, 1 << 16},
	} {
		if setting.value < setting.minValue || setting.value > setting.maxValue {
			return fmt.Errorf("runner.%s is %d, expected %d to %d", setting.key, setting.value, setting.minValue, setting.maxValue)
		}
	}
	return nil
}
