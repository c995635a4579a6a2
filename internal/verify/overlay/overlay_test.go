package overlay

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const program = "package main\n\nimport (\n\t\"fmt\"\n)\n\nfunc main() { fmt.Print(`original`) }\n"

func TestGoRunsTheSubstitutedProgram(t *testing.T) {
	moduleRoot := t.TempDir()
	sourcePath := filepath.Join(moduleRoot, "main.go")
	testutil.RequireNoError(t, writeFile(sourcePath, []byte(program)))
	overlayPath, err := WriteFiles(moduleRoot, t.TempDir(),
		[]Substitution{{"main.go", "import (", `import ("strconv";`}, {"main.go", "`original`", "strconv.Itoa(7)"}})
	testutil.RequireNoError(t, err)
	if output, err := exec.CommandContext(
		t.Context(), "go", "run", "-overlay="+overlayPath, sourcePath,
	).CombinedOutput(); string(output) != "7" {
		t.Errorf("the output is %q, %v; expected 7", output, err)
	}
	if source, err := os.ReadFile(sourcePath); string(source) != program {
		t.Errorf("the source is %q, %v; expected it unchanged", source, err)
	}
}

func TestSubstitutionMustMatch(t *testing.T) {
	_, err := WriteFiles(".", t.TempDir(), []Substitution{{"overlay.go", "absent text", ""}})
	if expected := `overlay.go does not contain "absent text"`; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected %s", err, expected)
	}
}
