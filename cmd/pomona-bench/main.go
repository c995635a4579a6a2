// Command pomona-bench runs workloads against a Pomona cluster and checks what the clients saw.
// docs/contributor/benchmarks.md describes the workloads, the checks and the report.
//
// The exit code is 0 only if every check and every pass criterion holds.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/verify/bench"
	"github.com/pomona-consortium/pomona/internal/verify/bench/overload"
)

func main() {
	bench.RunSubprocessIfRequested()
	overload.ServeLoadIfRequested()
	ctx, stopListening := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stopListening)
	root := &cobra.Command{
		Use:           "pomona-bench",
		Short:         "Run workloads against Pomona, and check every promise",
		SilenceErrors: true,
		// Usage is shown for a wrong flag or argument, and not for a failed run.
		PersistentPreRun: func(command *cobra.Command, _ []string) { command.SilenceUsage = true },
	}
	root.AddCommand(newRunCommand(), newCheckCommand(), newBreakdownCommand(), newLedgerCommand(), newHistoryCommand(), newHospitalCommand(), newOverloadCommand(),
		newFleetCommand(), newMonitorCommand())
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "pomona-bench:", err)
		os.Exit(1)
	}
}
