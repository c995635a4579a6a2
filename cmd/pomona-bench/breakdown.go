package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
)

func newBreakdownCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "breakdown REPORT",
		Short: "Print where the time went, from the JSON report of run, check or fleet",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			text, err := os.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			var parsed report.Report
			if err := json.Unmarshal(text, &parsed); err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			if parsed.Breakdown == nil {
				return fmt.Errorf("%s has no breakdown, expected a report of run, check or fleet", arguments[0])
			}
			return parsed.Breakdown.WriteMarkdown(command.OutOrStdout())
		},
	}
}
