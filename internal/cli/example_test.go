package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
)

func TestEveryUserCommandHasAnExample(t *testing.T) {
	root := NewCommandTree()
	for _, name := range []string{"budget", "model", "patients", "policy", "privacy", "status", "study"} {
		group, _, err := root.Find([]string{name})
		if err != nil {
			t.Fatal(err)
		}
		common.VisitCommands(group, func(command *cobra.Command) {
			if !command.HasSubCommands() && !strings.Contains(command.Example, command.CommandPath()) {
				t.Errorf("command %q has example %q", command.CommandPath(), command.Example)
			}
		})
	}
}
