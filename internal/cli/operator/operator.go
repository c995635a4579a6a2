// Package operator implements an operator's commands: the servers, with their keys, membership and archive.
package operator

import (
	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
)

type application struct{ *common.Application }

// NewCommands returns this package's subcommands of pomona.
func NewCommands(shared *common.Application) []*cobra.Command {
	app := &application{shared}
	return append(app.newServerCommands(),
		app.newArchiveCommand(),
		app.newBackupCommand(),
		app.newCertificateCommand(),
		app.newDashboardCommand(),
		app.newDemoCommand(),
		app.newDevCommand(),
		app.newDeploymentInitCommand(),
		app.newKeyCommand(),
		app.newManifestCommand(),
		app.newNodeCommand(),
		app.newRestoreCommand(),
		app.newStatusCommand(),
		app.newVersionCommand(),
	)
}
