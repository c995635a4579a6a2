// Package researcher implements a researcher's commands: studies and models.
package researcher

import (
	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
)

type application struct{ *common.Application }

// NewCommands returns this package's subcommands of pomona.
func NewCommands(shared *common.Application) []*cobra.Command {
	app := &application{shared}
	return []*cobra.Command{
		app.newModelCommand(),
		app.newStudyCommand(),
	}
}
