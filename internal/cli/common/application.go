// Package common holds what the commands of several audiences share: the global flags, the session
// with the ledger, the reading of arguments and files, and the printing of results.
package common

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// Application holds the global flags and the streams that all commands share.
type Application struct {
	ConfigPath string
	IsJSON     bool
	LogLevel   logLevelFlag

	Stdout, Stderr io.Writer
}

// NewGroupCommand returns a command that only holds subcommands. Unlike cobra's default, an unknown
// subcommand is a usage error at every level.
func NewGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		Args:                       cobra.ArbitraryArgs,
		SuggestionsMinimumDistance: 2,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return command.Help()
			}
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				return NewUsageError("unknown command %q; the closest is %q", arguments[0], suggestions[0])
			}
			return NewUsageError("unknown command %q", arguments[0])
		},
	}
	group.AddCommand(subcommands...)
	return group
}

func VisitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, subcommand := range command.Commands() {
		VisitCommands(subcommand, visit)
	}
}

// RequireFlags makes each named flag of command mandatory.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(fmt.Sprintf("require flag %q of command %q: %v", name, command.Name(), err))
		}
	}
}

// LoadConfig loads the file that --config or POMONA_CONFIG names.
func (app *Application) LoadConfig() (*config.Config, error) {
	loaded, err := config.Load(app.ConfigPath)
	if errors.Is(err, config.ErrNoPath) {
		return nil, UsageError{err}
	}
	return loaded, err
}

// GetVersion returns the version that the go command derived from the checkout's tag or commit.
func GetVersion() string {
	if buildInfo, found := debug.ReadBuildInfo(); found && buildInfo.Main.Version != "" {
		return buildInfo.Main.Version
	}
	return "(devel)"
}
