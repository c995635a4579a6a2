package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

// statusOptions are the flags of "pomona status".
type statusOptions struct {
	timeout, waitDuration time.Duration
	skipsTrustees         bool
}

func (app *application) newStatusCommand() *cobra.Command {
	var options statusOptions
	command := &cobra.Command{
		Use:   "status",
		Short: "Print whether rounds can run, and the health of every server and Raft group",
		Long: `Print every ledger node, aggregator, trustee and archive location, and every Raft group's leader,
replicas and lag in log entries.

The exit code is 1 unless rounds can run: every group has a leader and can commit, every decision group
has an aggregator, every aggregator answers and reaches a quorum of trustees, and every ledger node can
write an archive location. It is also 1 if a replica has diverged, or a shard has settled no decision for 30 s.

With --wait, every replica must also have recovered and keep up with its leader, and every trustee must
be available, so that one more server may stop: use it between the steps of a rolling restart. Add --skip-trustees before
the hospitals have started their trustees, or to restart your own servers while a trustee is down.`,
		Example: "  pomona status --json\n  pomona status --wait 5m\n  pomona status --wait 5m --skip-trustees",
		Args:    common.RequireArguments(),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, _ []string) error {
			if options.timeout <= 0 {
				return common.NewUsageError("--timeout is %v, expected more than 0s", options.timeout)
			}
			if options.waitDuration > 0 {
				return app.waitForRecovery(ctx, session, options)
			}
			ctx, cancel := context.WithTimeout(ctx, options.timeout)
			defer cancel()
			response, err := session.GetStatus(ctx, &pomonav1.GetStatusRequest{ProbeAggregators: true})
			if client.IsRetryable(err) {
				return fmt.Errorf("no ledger node answered within --timeout %v: %w", options.timeout, err)
			} else if err != nil {
				return err
			}
			return app.printStatus(options.buildReport(response))
		}),
	}
	flags := command.Flags()
	flags.DurationVar(&options.timeout, "timeout", 10*time.Second, "how long to wait for a ledger node")
	flags.DurationVar(&options.waitDuration, "wait", 0,
		"how long to wait until the cluster is ready, and every replica and trustee has recovered")
	flags.BoolVar(&options.skipsTrustees, "skip-trustees", false, "check only the ledger and the aggregators")
	return command
}

func (options statusOptions) buildReport(status *pomonav1.GetStatusResponse) *health.Report {
	if options.skipsTrustees {
		return health.NewReportWithoutTrustees(status)
	}
	return health.NewReport(status)
}

func (app *application) waitForRecovery(ctx context.Context, session *common.Session, options statusOptions) error {
	ctx, cancel := context.WithTimeout(ctx, options.waitDuration)
	defer cancel()
	request := &pomonav1.GetStatusRequest{ProbeAggregators: true}
	var recovery ledgerclient.RecoveryCheck
	status, err := ledgerclient.WaitForStatus(ctx, session, request, func(status *pomonav1.GetStatusResponse) error {
		report := options.buildReport(status)
		causes := report.Problems
		for _, err := range []error{recovery.CheckStatus(status), report.CheckUpgrade()} {
			if err != nil && !slices.Contains(causes, err.Error()) {
				causes = append(causes, err.Error())
			}
		}
		if names := report.ListFailedTrustees(); len(names) > 0 {
			causes = append(causes, fmt.Sprintf("start %s, or pass --skip-trustees", strings.Join(names, ", ")))
		}
		if len(causes) == 0 {
			return nil
		}
		return errors.New(strings.Join(causes, "; "))
	})
	if err != nil {
		return fmt.Errorf("the cluster has not recovered within --wait %v: %w", options.waitDuration, err)
	}
	return app.printStatus(options.buildReport(status))
}

// printStatus returns an error that names the causes if the cluster is not ready.
func (app *application) printStatus(report *health.Report) error {
	if err := app.PrintResult(report, func(writer io.Writer) { printReport(writer, report) }); err != nil || report.IsReady {
		return err
	}
	return errors.New(strings.Join(append([]string{"the cluster is not ready"}, report.Problems...), "\n  "))
}

func printNodes(writer io.Writer, nodes []health.Node) {
	fmt.Fprintln(writer, "NODE\tADDRESS\tZONE\tSTATE\tMEMBERSHIP\tREPLICAS\tLEADERS")
	for _, node := range nodes {
		state := "up"
		if !node.IsReachable {
			state = "unreachable"
		}
		fmt.Fprintf(writer, "%d\t%s\t%s\t%s\t%s\t%d\t%d\n",
			node.ID, node.Address, cmp.Or(node.Zone, "-"), state, node.State, node.ReplicaCount, node.LeaderCount)
	}
}

func printRoundServers(writer io.Writer, report *health.Report) {
	if len(report.Aggregators) > 0 {
		fmt.Fprintln(writer, "\nAGGREGATOR\tADDRESS\tSTATE")
	}
	for _, aggregator := range report.Aggregators {
		fmt.Fprintf(writer, "%s\t%s\t%s\n", aggregator.Name, cmp.Or(aggregator.Address, "-"), aggregator.State)
	}
	if len(report.Trustees) > 0 {
		fmt.Fprintln(writer, "\nTRUSTEE\tADDRESS\tSTATE")
	}
	for _, trustee := range report.Trustees {
		fmt.Fprintf(writer, "%s\t%s\t%s\n", trustee.Name, trustee.Address, trustee.State)
	}
}

func printVersions(writer io.Writer, report *health.Report) {
	principalsByVersion := map[uint32][]string{}
	for _, server := range report.ServerVersions {
		principalsByVersion[server.Version] = append(principalsByVersion[server.Version], server.Principal)
	}
	fmt.Fprintf(writer, "\nVERSION\tSERVERS (CLUSTER VERSION %d)\n", report.ClusterVersion)
	const principalsPerRow = 4
	for _, version := range slices.Sorted(maps.Keys(principalsByVersion)) {
		for principals := range slices.Chunk(principalsByVersion[version], principalsPerRow) {
			fmt.Fprintf(writer, "%d\t%s\n", version, strings.Join(principals, " "))
		}
	}
}

func printReport(writer io.Writer, report *health.Report) {
	printNodes(writer, report.Nodes)
	printRoundServers(writer, report)
	printArchive(writer, report.Archive)
	printHistory(writer, report.History)
	printVersions(writer, report)
	fmt.Fprintln(writer, "\nGROUP\tLEADER\tREPLICAS (NODE:LAG)\tRESERVATIONS\tDETAIL")
	for _, group := range report.Groups {
		leader, detail := fmt.Sprint(group.LeaderNodeID), "-"
		switch {
		case group.LeaderNodeID == 0:
			leader = "none"
		case group.Kind == health.KindBudgetShard:
			detail = common.FormatCount(group.PatientCount, "patient")
		case group.Kind == health.KindDecision:
			detail = fmt.Sprintf("%s, %s",
				common.FormatCount(len(group.Aggregators), "aggregator"), common.FormatCount(group.UnsettledDecisionCount, "unsettled decision"))
		}
		replicas := strings.Join(common.ConvertAll(group.Replicas, formatLag), " ")
		fmt.Fprintf(writer, "%s\t%s\t%s\t%d\t%s\n", group.Name, leader, replicas, group.ReservationCount, detail)
	}
	for _, group := range report.Groups {
		for _, replica := range group.Replicas {
			if len(replica.AwaitedNodeIDs) > 0 {
				fmt.Fprintf(writer, "The replica of %s on node %d is recovering, and awaits nodes %v.\n",
					group.Name, replica.NodeID, replica.AwaitedNodeIDs)
			}
		}
	}
	for _, warning := range report.Warnings {
		fmt.Fprintln(writer, warning)
	}
	if report.FinalGroupCount > 0 {
		fmt.Fprintf(writer, "\nDecision groups are being added, up to %d.\n", report.FinalGroupCount)
	} else if report.IsRebalancing {
		fmt.Fprintln(writer, "\nReplicas are moving between nodes.")
	}
	if report.IsReady && report.IsRehearsal {
		fmt.Fprintln(writer, "\nThe rehearsal is ready. It is not the production ledger.")
	} else if report.IsReady && len(report.Trustees) == 0 {
		fmt.Fprintln(writer, "\nThe ledger and the aggregators are ready. The trustees were not checked.")
	} else if report.IsReady {
		fmt.Fprintln(writer, "\nThe cluster is ready.")
	}
}

func formatLag(replica health.Replica) string {
	switch {
	case !replica.IsReachable:
		return fmt.Sprintf("%d:unreachable", replica.NodeID)
	case replica.IsDiverged:
		return fmt.Sprintf("%d:diverged", replica.NodeID)
	case replica.IsRecovering:
		return fmt.Sprintf("%d:recovering", replica.NodeID)
	case health.IsStalled(replica.WriteDelayMs):
		return fmt.Sprintf("%d:%d(stalled)", replica.NodeID, *replica.Lag)
	case replica.IsLeaving:
		return fmt.Sprintf("%d:%d(leaving)", replica.NodeID, *replica.Lag)
	case replica.IsLearner:
		return fmt.Sprintf("%d:%d(learner)", replica.NodeID, *replica.Lag)
	default:
		return fmt.Sprintf("%d:%d", replica.NodeID, *replica.Lag)
	}
}
