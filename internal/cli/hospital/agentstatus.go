package hospital

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/training/agent/daemon"
)

func (app *application) newAgentStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "List each study with its state, last round, time used and the cause of any failure",
		Long: `List each study with its state, the last round that the agent joined, the time that this round took of the time
allowed, and the cause of any failure. The output depends on the records without noise: keep it in the hospital.
The command needs no cluster.`,
		Args: common.RequireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			loaded, err := app.LoadConfig()
			if err != nil {
				return err
			}
			statuses, err := daemon.ListStatuses(command.Context(), loaded)
			if statuses == nil {
				return err
			}
			return errors.Join(err, app.PrintResult(map[string]any{"studies": statuses}, func(writer io.Writer) { printStatuses(writer, statuses) }))
		},
	}
}

func printStatuses(writer io.Writer, statuses []daemon.StudyStatus) {
	fmt.Fprintln(writer, "STUDY\tSTATE\tLAST ROUND\tROUNDS USED\tTIME USED\tQUEUED\tTOTAL TIME")
	for _, status := range statuses {
		times := "-\t-\t-"
		if status.AllowedSeconds > 0 {
			times = fmt.Sprintf("%.2f s of %.1f s\t%.2f s\t%.0f s", status.UsedSeconds, status.AllowedSeconds, status.QueuedSeconds, status.TotalUsedSeconds)
		}
		fmt.Fprintf(writer, "%s\t%s\t%d\t%d/%d\t%s\n", status.Study, status.State, status.LastRound, status.UsedRoundCount, status.RoundLimit, times)
	}
	for _, status := range statuses {
		if status.Cause == "" {
			continue
		}
		fmt.Fprintf(writer, "\n%s: %s\n", status.Study, strings.Map(replaceUnprintable, status.Cause))
		if status.FailureCount > 0 {
			fmt.Fprintf(writer, "  It has failed %s since its last upload. Its output is in %s.\n", common.FormatCount(status.FailureCount, "time"), status.LogPath)
		}
		if delay := time.Until(status.RetryTime); delay > 0 {
			fmt.Fprintf(writer, "  It starts again in %v.\n", delay.Round(time.Second))
		}
	}
}

func (app *application) newAgentAddWeightsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "add-weights FILE",
		Short: "Give the runner a file of frozen weights",
		Long:  "Copy a file of frozen weights into the agent's data directory. A program can read it if its bundle names the file's SHA-256.",
		Args:  common.RequireArguments("FILE"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			loaded, _, err := app.loadAgent()
			if err != nil {
				return err
			}
			digest, err := daemon.AddWeights(loaded, arguments[0])
			if err != nil {
				return err
			}
			return app.PrintResult(map[string]any{"sha256": digest}, func(writer io.Writer) {
				fmt.Fprintf(writer, "Added the weights with SHA-256 %x.\n", digest)
			})
		},
	}
}
