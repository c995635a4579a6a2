// Package officer implements a privacy officer's commands: policies, projects and the audit log.
package officer

import (
	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
)

type application struct{ *common.Application }

// NewCommands returns this package's subcommands of pomona.
func NewCommands(shared *common.Application) []*cobra.Command {
	app := &application{shared}
	return []*cobra.Command{
		app.newAuditCommand(),
		app.newPolicyCommand(),
		app.newPrivacyCommand(),
		app.newProjectCommand(),
	}
}
