package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

func (app *application) newStatusCommand() *cobra.Command {
	var timeout, waitDuration time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Print the health of every ledger node and Raft group",
		Long: `Print every ledger node, and every Raft group's leader, replicas and lag in log entries.

The exit code is 1 unless every group has a leader and every decision group has an aggregator.
With --wait, every replica must also answer and have recovered: use it between the steps of a
rolling restart.`,
		Example: "  pomona status --json\n  pomona status --wait 5m",
		Args:    requireArguments(),
		RunE: app.runWithSession(func(ctx context.Context, session *session, _ []string) error {
			if timeout <= 0 {
				return newUsageError("--timeout is %v, expected more than 0s", timeout)
			}
			if waitDuration > 0 {
				return app.waitForRecovery(ctx, session, waitDuration)
			}
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			response, err := session.GetStatus(ctx, &pomonav1.GetStatusRequest{})
			if client.IsRetryable(err) {
				return fmt.Errorf("no ledger node answered within --timeout %v: %w", timeout, err)
			} else if err != nil {
				return err
			}
			return app.printStatus(response)
		}),
	}
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Second, "how long to wait for a ledger node")
	command.Flags().DurationVar(&waitDuration, "wait", 0, "how long to wait until the cluster is ready and every replica has recovered")
	return command
}

func (app *application) waitForRecovery(ctx context.Context, session *session, waitDuration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, waitDuration)
	defer cancel()
	status, err := ledgerclient.WaitForStatus(ctx, session, func(status *pomonav1.GetStatusResponse) error {
		if err := ledgerclient.CheckRecovered(status); err != nil || status.Ready {
			return err
		}
		return errors.New("a decision group has no aggregator")
	})
	if err != nil {
		return fmt.Errorf("the cluster has not recovered within --wait %v: %w", waitDuration, err)
	}
	return app.printStatus(status)
}

// printStatus returns an error that names the causes if the cluster is not ready.
func (app *application) printStatus(response *pomonav1.GetStatusResponse) error {
	report := health.NewReport(response)
	if err := app.printResult(report, func(writer io.Writer) { printReport(writer, report) }); err != nil || report.IsReady {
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
		fmt.Fprintf(writer, "%d\t%s\t%s\t%s\t%s\t%d\t%d\n", node.ID, node.Address, cmp.Or(node.Zone, "-"), state, node.State, node.ReplicaCount, node.LeaderCount)
	}
}

func printReport(writer io.Writer, report *health.Report) {
	printNodes(writer, report.Nodes)
	fmt.Fprintln(writer, "\nGROUP\tLEADER\tREPLICAS (NODE:LAG)\tRESERVATIONS\tDETAIL")
	for _, group := range report.Groups {
		leader, detail := fmt.Sprint(group.LeaderNodeID), "-"
		switch {
		case group.LeaderNodeID == 0:
			leader = "none"
		case group.Kind == health.KindBudgetShard:
			detail = formatCount(group.PatientCount, "patient")
		case group.Kind == health.KindDecision:
			detail = fmt.Sprintf("%s, %s", formatCount(len(group.Aggregators), "aggregator"), formatCount(group.UnsettledDecisionCount, "unsettled decision"))
		}
		replicas := strings.Join(convertAll(group.Replicas, formatLag), " ")
		fmt.Fprintf(writer, "%s\t%s\t%s\t%d\t%s\n", group.Name, leader, replicas, group.ReservationCount, detail)
	}
	for _, group := range report.Groups {
		for _, replica := range group.Replicas {
			if len(replica.AwaitedNodeIDs) > 0 {
				fmt.Fprintf(writer, "The replica of %s on node %d is recovering, and awaits nodes %v.\n", group.Name, replica.NodeID, replica.AwaitedNodeIDs)
			}
		}
	}
	for _, node := range report.Nodes {
		if !node.IsReachable && node.ReplicaCount > 0 {
			fmt.Fprintf(writer, "Node %d is unreachable with %s: start it, or see 'pomona node replace'.\n", node.ID, formatCount(node.ReplicaCount, "replica"))
		}
	}
	if report.IsRebalancing {
		fmt.Fprintln(writer, "\nReplicas are moving between nodes.")
	}
	if report.IsReady {
		fmt.Fprintln(writer, "\nThe cluster is ready.")
	}
}

func formatLag(replica health.Replica) string {
	switch {
	case !replica.IsReachable:
		return fmt.Sprintf("%d:unreachable", replica.NodeID)
	case replica.IsRecovering:
		return fmt.Sprintf("%d:recovering", replica.NodeID)
	case replica.IsLeaving:
		return fmt.Sprintf("%d:%d(leaving)", replica.NodeID, *replica.Lag)
	case replica.IsLearner:
		return fmt.Sprintf("%d:%d(learner)", replica.NodeID, *replica.Lag)
	default:
		return fmt.Sprintf("%d:%d", replica.NodeID, *replica.Lag)
	}
}
