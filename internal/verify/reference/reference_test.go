package reference

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/pomona-consortium/pomona/internal/cli"
)

var shouldUpdate = flag.Bool("update", false, "write docs/reference instead of comparing with it")

func TestReferenceIsCurrent(t *testing.T) {
	apiPage, err := GenerateAPI(t.Context(), "../../../api")
	if err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{"api.md": apiPage, "commands.md": GenerateCommands(cli.NewCommandTree())} {
		path := filepath.Join("../../../docs/reference", name)
		if *shouldUpdate {
			if err := os.WriteFile(path, []byte(expected), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		actual, err := os.ReadFile(path)
		if difference := cmp.Diff(expected, string(actual)); err != nil || difference != "" {
			t.Errorf("docs/reference/%s is out of date; run 'make generate'. Read error: %v. Difference (-expected +actual):\n%s",
				name, err, difference)
		}
	}
}
