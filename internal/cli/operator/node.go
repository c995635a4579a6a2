package operator

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

func (app *application) newNodeCommand() *cobra.Command {
	return common.NewGroupCommand("node", "Add, replace, drain and remove ledger nodes, and add decision groups",
		app.newNodeAddCommand(), app.newAddGroupsCommand(), app.newNodeReplaceCommand(), app.newNodeExcuseCommand(),
		app.newNodeRetireCommand("drain", "Move the replicas off nodes, which 'node add' can make active again",
			func(nodeIDs []uint64) *pomonav1.UpdateNodesRequest {
				return &pomonav1.UpdateNodesRequest{DrainedNodeIds: nodeIDs}
			}),
		app.newNodeRetireCommand("remove", "Move the replicas off nodes, running or lost, and retire their IDs",
			func(nodeIDs []uint64) *pomonav1.UpdateNodesRequest {
				return &pomonav1.UpdateNodesRequest{RemovedNodeIds: nodeIDs}
			}),
	)
}

func parseNodeID(text string) (uint64, error) {
	nodeID, err := strconv.ParseUint(text, 10, 63)
	if err != nil || nodeID == 0 {
		return 0, common.NewUsageError("node ID is %q, expected a positive integer", text)
	}
	return nodeID, nil
}

// parseNode parses ID=HOST:PORT or ID=HOST:PORT@ZONE. The ledger validates the address.
func parseNode(text string) (*pomonav1.LedgerNode, error) {
	idText, location, found := strings.Cut(text, "=")
	if !found {
		return nil, common.NewUsageError("node is %q, expected ID=HOST:PORT or ID=HOST:PORT@ZONE", text)
	}
	nodeID, err := parseNodeID(idText)
	address, zone, _ := strings.Cut(location, "@")
	return &pomonav1.LedgerNode{Id: nodeID, Address: address, Zone: strings.ToLower(zone)}, err
}

func parseAll[Value any](arguments []string, parse func(string) (Value, error)) ([]Value, error) {
	values := make([]Value, len(arguments))
	for index, argument := range arguments {
		var err error
		if values[index], err = parse(argument); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func (app *application) newNodeAddCommand() *cobra.Command {
	return app.completeUpdateCommand(&cobra.Command{
		Use:   "add ID=HOST:PORT[@ZONE]...",
		Short: "Give running nodes their share of the replicas",
		Long: `Give running nodes their share of the replicas, and wait for them to move. Groups that have the same
replicas share one leader, so a new node may lead none until that leader is saturated.

Start each with 'pomona ledger run' first, and do not run 'pomona ledger init' on it.
A drained node becomes active again. Without @ZONE, a known node keeps its zone. A new node needs
@ZONE if other nodes have one.`,
		Example: "  pomona node add 6=ledger-6.example:7400@a 7=ledger-7.example:7400@b",
		Args:    cobra.MinimumNArgs(1),
	}, func(arguments []string) (*pomonav1.UpdateNodesRequest, error) {
		nodes, err := parseAll(arguments, parseNode)
		return &pomonav1.UpdateNodesRequest{AddedNodes: nodes}, err
	})
}

func (app *application) newNodeReplaceCommand() *cobra.Command {
	return app.completeUpdateCommand(&cobra.Command{
		Use:   "replace OLD_ID ID=HOST:PORT[@ZONE]",
		Short: "Replace a node, running or lost, by a running node with a new ID",
		Long: `Replace a node, running or lost, by a running node with a new ID. The default zone is the old node's.

Each new replica starts as a learner, and votes only once it has caught up. Every group of the
old node needs a leader. If one has none because its replicas await the old node, see 'node excuse'.`,
		Example: "  pomona node replace 3 6=ledger-6.example:7400",
		Args:    common.RequireArguments("OLD_ID", "ID=HOST:PORT"),
	}, func(arguments []string) (*pomonav1.UpdateNodesRequest, error) {
		oldID, err := parseNodeID(arguments[0])
		if err != nil {
			return nil, err
		}
		node, err := parseNode(arguments[1])
		return &pomonav1.UpdateNodesRequest{AddedNodes: []*pomonav1.LedgerNode{node}, RemovedNodeIds: []uint64{oldID}}, err
	})
}

func (app *application) newNodeRetireCommand(
	name, summary string, newRequest func(nodeIDs []uint64) *pomonav1.UpdateNodesRequest,
) *cobra.Command {
	return app.completeUpdateCommand(
		&cobra.Command{Use: name + " ID...", Short: summary, Args: cobra.MinimumNArgs(1)},
		func(arguments []string) (*pomonav1.UpdateNodesRequest, error) {
			nodeIDs, err := parseAll(arguments, parseNodeID)
			return newRequest(nodeIDs), err
		},
	)
}

// completeUpdateCommand makes command send a change of the nodes, and wait for the rebalancing.
func (app *application) completeUpdateCommand(
	command *cobra.Command, parseRequest func(arguments []string) (*pomonav1.UpdateNodesRequest, error),
) *cobra.Command {
	return app.completePlacementCommand(command, "The replicas have moved. Leaders may still be moving: 'pomona status' shows them.",
		ledgerclient.CheckRebalanced,
		func(ctx context.Context, session *common.Session, arguments []string) (uint64, error) {
			request, err := parseRequest(arguments)
			if err != nil {
				return 0, err
			}
			response, err := session.UpdateNodes(ctx, request)
			return response.GetPlacementVersion(), err
		})
}

func (app *application) newAddGroupsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-groups --total COUNT",
		Short: "Add decision groups, which share the new studies and transactions",
		Long: `Add decision groups to the running ledger, and wait until they are in use. COUNT is the new total, and
must be a multiple of the present one. Choose about one group for each node, after 'node add'.

New studies and transactions are spread over all groups, and existing ones stay where they are. Groups
cannot be removed. Leave ledger.decision_group_count in the nodes' files as it is.`,
		Example: "  pomona node add-groups --total 20",
		Args:    cobra.NoArgs,
	}
	groupCount := command.Flags().Uint32("total", 0, "the `COUNT` of decision groups afterwards")
	cobra.CheckErr(command.MarkFlagRequired("total"))
	return app.completePlacementCommand(command, "The decision groups are in use.", ledgerclient.CheckGroupsAdded,
		func(ctx context.Context, session *common.Session, _ []string) (uint64, error) {
			response, err := session.AddDecisionGroups(ctx, &pomonav1.AddDecisionGroupsRequest{DecisionGroupCount: *groupCount})
			return response.GetPlacementVersion(), err
		})
}

// completePlacementCommand makes command call changePlacement, and wait until checkStatus accepts the version that it returns.
func (app *application) completePlacementCommand(
	command *cobra.Command, successText string, checkStatus func(status *pomonav1.GetStatusResponse, minVersion uint64) error,
	changePlacement func(ctx context.Context, session *common.Session, arguments []string) (placementVersion uint64, err error),
) *cobra.Command {
	waitDuration := command.Flags().Duration("wait", time.Hour,
		"how long to wait until the replicas have moved; they move on after that, and 0s returns at once")
	command.RunE = app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
		placementVersion, err := changePlacement(ctx, session, arguments)
		if err != nil {
			return err
		}
		result := struct {
			PlacementVersion uint64 `json:"placement_version"`
			IsRebalanced     bool   `json:"rebalanced"`
		}{placementVersion, *waitDuration > 0}
		if !result.IsRebalanced {
			return app.PrintResult(result, func(writer io.Writer) {
				fmt.Fprintln(writer, "The change is recorded. 'pomona status' shows the replicas that are moving.")
			})
		}
		ctx, cancel := context.WithTimeout(ctx, *waitDuration)
		defer cancel()
		status, err := ledgerclient.WaitForStatus(
			ctx,
			session,
			&pomonav1.GetStatusRequest{},
			func(status *pomonav1.GetStatusResponse) error {
				return checkStatus(status, placementVersion)
			},
		)
		if err != nil {
			return fmt.Errorf("the change is recorded and continues, but %w", err)
		}
		result.PlacementVersion = status.PlacementVersion
		return app.PrintResult(result, func(writer io.Writer) {
			printNodes(writer, health.NewReport(status).Nodes)
			fmt.Fprintln(writer, "\n"+successText)
		})
	})
	return command
}

func (app *application) newNodeExcuseCommand() *cobra.Command {
	var isFenced bool
	command := &cobra.Command{
		Use:   "excuse ID... --fenced",
		Short: "Let groups resume without nodes that are lost for good",
		Long: `Let groups resume without nodes that are lost for good. Use it only when 'pomona status'
names this command, and then replace the nodes.

Fence each node first: destroy it or its keys, so that it never runs again. If it does, or if the
waiting replicas have lost data too, committed charges can be lost.

An excuse cannot be undone: every node stores it, and ignores the excused node from then on.
One that names a running node, or leaves a group without a majority, is refused.`,
		Args: cobra.MinimumNArgs(1),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			nodeIDs, err := parseAll(arguments, parseNodeID)
			if err != nil {
				return err
			}
			if !isFenced {
				return common.NewUsageError("--fenced is not set; set it to confirm that nodes %v will never run again", nodeIDs)
			}
			response, err := excuseNodes(ctx, session, nodeIDs)
			if err != nil {
				return err
			}
			unreachableIDs := slices.DeleteFunc(append([]uint64{}, response.UnreachableNodeIds...),
				func(nodeID uint64) bool { return slices.Contains(nodeIDs, nodeID) })
			result := map[string][]uint64{"informed_node_ids": response.InformedNodeIds, "unreachable_node_ids": unreachableIDs}
			return app.PrintResult(result, func(writer io.Writer) {
				fmt.Fprintf(writer, "Nodes %v excuse nodes %v. Replace those with 'pomona node replace'.\n", response.InformedNodeIds, nodeIDs)
				if len(unreachableIDs) > 0 {
					fmt.Fprintf(writer, "Nodes %v did not answer. They learn of it from their peers once the cluster version is 4.\n", unreachableIDs)
				}
			})
		}),
	}
	command.Flags().BoolVar(&isFenced, "fenced", false, "confirm that the nodes will never run again")
	return command
}

// excuseNodes returns the last response. It checks all of nodeIDs before it excuses the first.
func excuseNodes(ctx context.Context, session *common.Session, nodeIDs []uint64) (response *pomonav1.ExcuseNodeResponse, err error) {
	// The node that takes the excuse knows only which nodes answer it.
	status, err := session.GetStatus(ctx, &pomonav1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	for _, node := range status.Nodes {
		if (node.Reachable || node.CutOff) && !node.Excused && slices.Contains(nodeIDs, node.Id) {
			return nil, fmt.Errorf("node %d answers at %s, expected a node that will never run again", node.Id, node.Address)
		}
	}
	for index, nodeID := range nodeIDs {
		request := &pomonav1.ExcuseNodeRequest{NodeId: nodeID}
		// A node of version 4 refuses the field.
		if status.ClusterVersion >= clusterversion.Fifth {
			request.NextNodeIds = nodeIDs[index+1:]
		}
		if response, err = session.ExcuseNode(ctx, request); err != nil && index > 0 {
			return nil, fmt.Errorf("nodes %v are excused, but not node %d: %w", nodeIDs[:index], nodeID, err)
		} else if err != nil {
			return nil, err
		}
	}
	return response, nil
}
