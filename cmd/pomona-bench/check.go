package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// minTimelineInterval bounds the number of a timeline's rows.
const minTimelineInterval = 100 * time.Millisecond

func newCheckCommand() *cobra.Command {
	var reportPath string
	var timelineInterval time.Duration
	command := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a history that run --history saved",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			definition, record, err := history.ReadFile(file)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			if timelineInterval > 0 {
				return report.WriteTimeline(command.OutOrStdout(), definition, record, max(timelineInterval, minTimelineInterval))
			}
			return reportHistory(command, reportPath, definition, record)
		},
	}
	command.Flags().StringVar(&reportPath, "report", "", "write the JSON report to `FILE`")
	command.Flags().DurationVar(&timelineInterval, "timeline", 0, "check nothing, and print the latencies of each `INTERVAL` of the run")
	command.MarkFlagsMutuallyExclusive("report", "timeline")
	return command
}

// reportHistory prints the summary and writes the report. It returns an error unless the run passed.
func reportHistory(command *cobra.Command, reportPath string, definition *workload.Workload, record *history.History) error {
	result := report.Build(definition, record)
	if err := result.WriteSummary(command.OutOrStdout()); err != nil {
		return err
	}
	return writeReport(reportPath, result, result.Passed)
}

// writeReport writes result unless reportPath is empty. It returns an error unless hasPassed.
func writeReport(reportPath string, result any, hasPassed bool) error {
	if reportPath != "" {
		text, err := json.MarshalIndent(result, "", "  ")
		if err != nil {
			return err
		}
		if err := os.WriteFile(reportPath, append(text, '\n'), 0o644); err != nil {
			return err
		}
	}
	if !hasPassed {
		return errors.New("the run did not pass")
	}
	return nil
}
