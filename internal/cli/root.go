// Package cli implements the pomona command. It has a package for each audience, with one file for each command group.
//
// Results go to standard output, through Application.PrintResult. Logs, progress and errors go to
// standard error. The exit code is 0 on success, 1 on failure, 2 for incorrect usage, and 128 plus
// the signal's number if a signal interrupted the command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/cli/hospital"
	"github.com/pomona-consortium/pomona/internal/cli/officer"
	"github.com/pomona-consortium/pomona/internal/cli/operator"
	"github.com/pomona-consortium/pomona/internal/cli/researcher"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const (
	exitFailure    = 1
	exitUsage      = 2
	exitSignalBase = 128
)

// Run executes the command line and returns the exit code. SIGINT or SIGTERM cancels the command's
// context, and a second signal ends the process at once.
func Run(arguments []string) int {
	ctx, stopListening := cancelOnSignal()
	defer stopListening()

	app := &common.Application{Stdout: os.Stdout, Stderr: os.Stderr}
	root := newRootCommand(app)
	root.SetArgs(arguments)
	common.EnableStrictFlags(root)
	hasStarted := false
	common.VisitCommands(root, func(command *cobra.Command) {
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				if index := slices.IndexFunc(arguments, common.IsBlank); index >= 0 {
					return common.NewUsageError("argument %d is empty, as from an unset shell variable", index+1)
				}
				hasStarted = true
				slog.SetDefault(app.NewLogger())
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
		fmt.Fprintln(app.Stderr, "pomona:", common.RedactTokens(common.FormatError(err), arguments))
		return exitSignalBase + int(interruption.signal)
	}
	fmt.Fprintln(app.Stderr, "pomona:", common.RedactTokens(common.FormatError(err), arguments))
	// Every error before RunE comes from cobra's checks of the flags and arguments.
	if _, isUsageError := errors.AsType[common.UsageError](err); isUsageError || !hasStarted {
		fmt.Fprintf(app.Stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
}

// NewCommandTree returns the commands, for generating their reference.
func NewCommandTree() *cobra.Command { return newRootCommand(&common.Application{}) }

func newRootCommand(app *common.Application) *cobra.Command {
	root := common.NewGroupCommand("pomona", "Federated training, gated by a per-patient privacy budget", slices.Concat(
		hospital.NewCommands(app), officer.NewCommands(app), operator.NewCommands(app), researcher.NewCommands(app))...)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetOut(app.Stdout)
	root.SetErr(app.Stderr)
	flags := root.PersistentFlags()
	flags.StringVar(&app.ConfigPath, "config", "", "configuration `FILE` (default $"+config.EnvironmentVariable+")")
	flags.BoolVar(&app.IsJSON, "json", false, "print results and logs as JSON")
	flags.Var(&app.LogLevel, "log-level", "lowest `LEVEL` to log: debug, info, warn or error")
	return root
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
