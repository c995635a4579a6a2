// Package sandboxtest finds what tests need to run programs in a sandbox.
package sandboxtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

var findRepository = sync.OnceValues(func() ([]byte, error) { return exec.Command("go", "env", "GOMOD").Output() })

// FindPython returns the interpreter of 'make python-environment', and the directory of the checkout's Python package.
// Without that interpreter or bubblewrap it skips the test, or fails it if REQUIRE_PYTHON is set.
func FindPython(t testing.TB) (python, packageDirectory string) {
	t.Helper()
	moduleFile, err := findRepository()
	if err != nil {
		t.Fatal(err)
	}
	repository := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	python = filepath.Join(repository, ".venv", "bin", "python")
	for _, program := range []string{python, "bwrap"} {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("REQUIRE_PYTHON") != "" {
			t.Fatal(err)
		} else if err != nil {
			t.Skipf("%v: install bubblewrap, and run 'make python-environment'", err)
		}
	}
	return python, filepath.Join(repository, "python", "src")
}
