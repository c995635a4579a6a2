package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
)

// TestScripts runs each file of testdata/script against the real binary. A script may start a
// cluster in the directory "cluster", which is stopped even if the script fails.
func TestScripts(t *testing.T) {
	binaryPath := clustertest.BuildBinary(t)
	testscript.Run(t, testscript.Params{
		Dir:                 filepath.Join("testdata", "script"),
		RequireExplicitExec: true,
		Setup: func(environment *testscript.Env) error {
			environment.Setenv("PATH", filepath.Dir(binaryPath)+string(os.PathListSeparator)+environment.Getenv("PATH"))
			name, value, _ := strings.Cut(clustertest.RaceEnvironment, "=")
			environment.Setenv(name, value)
			setTokenVariables(environment)
			environment.Defer(func() {
				if _, err := localcluster.StopDetached(filepath.Join(environment.WorkDir, "cluster")); err != nil &&
					!errors.Is(err, os.ErrNotExist) {
					environment.T().Fatal(fmt.Sprintf("stop cluster: %v", err))
				}
			})
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"expect-exit": expectExitCode, "expand": expandFiles, "write-tokens": writeTokens, "write-weights": writeWeights,
			"train": trainStudy, "wait-for-stdout": waitForStdout, "write-oversized": writeOversizedFile, "kill-cluster": killCluster,
		},
	})
}

// expectExitCode implements "expect-exit CODE COMMAND [ARGUMENT...]".
func expectExitCode(script *testscript.TestScript, isNegated bool, arguments []string) {
	if isNegated || len(arguments) < 2 {
		script.Fatalf("usage: expect-exit CODE COMMAND [ARGUMENT...]")
	}
	exitCode := 0
	err := script.Exec(arguments[1], arguments[2:]...)
	if exitError, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		exitCode = exitError.ExitCode()
	} else {
		script.Check(err)
	}
	if strconv.Itoa(exitCode) != arguments[0] {
		script.Fatalf("exit code is %d, expected %s", exitCode, arguments[0])
	}
}
