// Package cli implements the pomona command, with one file for each command group.
//
// Results go to standard output, through application.printResult. Logs, progress and errors go to
// standard error. The exit code is 0 on success, 1 on failure, 2 for incorrect usage, and 128 plus
// the signal's number if a signal interrupted the command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const (
	exitFailure    = 1
	exitUsage      = 2
	exitSignalBase = 128
)

// application holds the global flags and the streams that all commands share.
type application struct {
	configPath string
	isJSON     bool
	logLevel   logLevelFlag

	stdout, stderr io.Writer
}

// Run executes the command line and returns the exit code. SIGINT or SIGTERM cancels the command's
// context, and a second signal ends the process at once.
func Run(arguments []string) int {
	ctx, stopListening := cancelOnSignal()
	defer stopListening()

	app := &application{stdout: os.Stdout, stderr: os.Stderr}
	root := app.newRootCommand()
	root.SetArgs(arguments)
	enableStrictFlags(root)
	hasStarted := false
	visitCommands(root, func(command *cobra.Command) {
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				if index := slices.IndexFunc(arguments, isBlank); index >= 0 {
					return newUsageError("argument %d is empty, as from an unset shell variable", index+1)
				}
				hasStarted = true
				slog.SetDefault(app.newLogger())
				return run(command, arguments)
			}
		}
	})
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if interruption, isInterrupted := errors.AsType[signalError](context.Cause(ctx)); isInterrupted {
		if errors.Is(err, context.Canceled) {
			err = interruption
		}
		fmt.Fprintln(app.stderr, "pomona:", redactTokens(formatError(err), arguments))
		return exitSignalBase + int(interruption.signal)
	}
	fmt.Fprintln(app.stderr, "pomona:", redactTokens(formatError(err), arguments))
	// Every error before RunE comes from cobra's checks of the flags and arguments.
	if _, isUsageError := errors.AsType[usageError](err); isUsageError || !hasStarted {
		fmt.Fprintf(app.stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
}

// NewCommandTree returns the commands, for generating their reference.
func NewCommandTree() *cobra.Command { return (&application{}).newRootCommand() }

func (app *application) newRootCommand() *cobra.Command {
	root := newGroupCommand("pomona", "Federated training, gated by a per-patient privacy budget",
		app.newAgentCommand(),
		app.newAuditCommand(),
		app.newBackupCommand(),
		app.newBudgetCommand(),
		app.newCertificateCommand(),
		app.newDashboardCommand(),
		app.newDemoCommand(),
		app.newDevCommand(),
		app.newDeploymentInitCommand(),
		app.newKeyCommand(),
		app.newManifestCommand(),
		app.newModelCommand(),
		app.newNodeCommand(), app.newArchiveCommand(),
		app.newPatientsCommand(),
		app.newPolicyCommand(),
		app.newPrivacyCommand(),
		app.newProjectCommand(),
		app.newRestoreCommand(),
		app.newStatusCommand(),
		app.newStudyCommand(),
		app.newVersionCommand(),
	)
	root.AddCommand(app.newServerCommands()...)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetOut(app.stdout)
	root.SetErr(app.stderr)
	flags := root.PersistentFlags()
	flags.StringVar(&app.configPath, "config", "", "configuration `FILE` (default $"+config.EnvironmentVariable+")")
	flags.BoolVar(&app.isJSON, "json", false, "print results and logs as JSON")
	flags.Var(&app.logLevel, "log-level", "lowest `LEVEL` to log: debug, info, warn or error")
	return root
}

// newGroupCommand returns a command that only holds subcommands. Unlike cobra's default, an unknown
// subcommand is a usage error at every level.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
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
				return newUsageError("unknown command %q; the closest is %q", arguments[0], suggestions[0])
			}
			return newUsageError("unknown command %q", arguments[0])
		},
	}
	group.AddCommand(subcommands...)
	return group
}

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, subcommand := range command.Commands() {
		visitCommands(subcommand, visit)
	}
}

// requireFlags makes each named flag of command mandatory.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(fmt.Sprintf("require flag %q of command %q: %v", name, command.Name(), err))
		}
	}
}

// loadConfig loads the file that --config or POMONA_CONFIG names.
func (app *application) loadConfig() (*config.Config, error) {
	loaded, err := config.Load(app.configPath)
	if errors.Is(err, config.ErrNoPath) {
		return nil, usageError{err}
	}
	return loaded, err
}

type signalError struct{ signal syscall.Signal }

func (err signalError) Error() string { return "stopped by signal: " + err.signal.String() }

// cancelOnSignal returns a context whose cause, after SIGINT or SIGTERM, is a signalError.
func cancelOnSignal() (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		defer signal.Stop(signals)
		select {
		case received := <-signals:
			cancel(signalError{received.(syscall.Signal)})
		case <-ctx.Done():
		}
	}()
	return ctx, func() { cancel(nil) }
}
