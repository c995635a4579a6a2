package operator

import (
	"fmt"
	"io"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/tools/demo"
)

func (app *application) newDemoCommand() *cobra.Command {
	var options demo.Options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Train a model on synthetic patients, on a temporary local cluster",
		Long: `Start a local cluster, enroll synthetic patients at simulated hospitals, train a model,
and check every patient's balance. It takes about 20 seconds, and leaves no process or file.

With --json the progress goes to standard error, and the report to standard output.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if timeout := options.UploadTimeout; timeout < 100*time.Millisecond || timeout > time.Hour {
				return common.NewUsageError("--upload-timeout is %v, expected 100ms to 1h", timeout)
			}
			// A closed pipe or terminal must not end the process before it removes its directory.
			signal.Ignore(syscall.SIGPIPE)
			ctx, stopListening := signal.NotifyContext(command.Context(), syscall.SIGHUP)
			defer stopListening()

			progress := app.Stdout
			if app.IsJSON {
				progress = app.Stderr
			}
			report, err := demo.Run(ctx, options, progress)
			if err != nil {
				return err
			}
			return app.PrintResult(report, func(writer io.Writer) {
				fmt.Fprintf(
					writer, "\nDone in %.0f s: accuracy %.1f%% (chance is %.0f%%) at epsilon %.2f. The cluster is stopped and removed.\n",
					report.DurationSeconds, 100*report.Accuracy, 100*report.ChanceAccuracy, report.Rounds[len(report.Rounds)-1].Epsilon,
				)
			})
		},
	}
	command.Flags().DurationVar(&options.UploadTimeout, "upload-timeout", demo.DefaultUploadTimeout,
		"how long each round waits for uploads; raise it on a slow machine")
	return command
}
