package localcluster

import (
	"context"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// AddStandbyNodes makes every standby ledger node active, and waits until the replicas have moved.
func (cluster *Cluster) AddStandbyNodes(ctx context.Context) error {
	request := &pomonav1.UpdateNodesRequest{}
	for _, node := range cluster.LedgerNodes[cluster.Topology.LedgerNodeCount:] {
		request.AddedNodes = append(request.AddedNodes,
			&pomonav1.LedgerNode{Id: uint64(node.Index + 1), Address: node.Address, Zone: node.Zone})
	}
	return cluster.callAsOperator(func(ledger *ledgerclient.Client) error { return ledgerclient.UpdateNodesAndWait(ctx, ledger, request) })
}

// AddDecisionGroups raises the count of decision groups to groupCount, and waits until they are in use.
func (cluster *Cluster) AddDecisionGroups(ctx context.Context, groupCount int) error {
	return cluster.callAsOperator(func(ledger *ledgerclient.Client) error { return ledgerclient.AddGroupsAndWait(ctx, ledger, groupCount) })
}

func (cluster *Cluster) callAsOperator(call func(*ledgerclient.Client) error) error {
	admin, err := cluster.Deployment.IssueIdentity(AdminPrincipal)
	if err != nil {
		return err
	}
	ledger := ledgerclient.New(transport.NewDialer(admin, nil), cluster.ListLedgerAddresses())
	defer ledger.Close()
	return call(ledger)
}

// RestartOneAtATime stops and starts every process in turn, and waits after each until the cluster
// has recovered. A restarted trustee cannot sign the attempts that were open, so roundDuration, the
// longest time that one stays open, must also pass after each trustee.
func (cluster *Cluster) RestartOneAtATime(ctx context.Context, roundDuration time.Duration) error {
	for _, process := range cluster.ListProcesses() {
		if err := process.Stop(); err != nil {
			return err
		}
		if err := process.Start(); err != nil {
			return err
		}
		if err := cluster.WaitUntilReady(ctx); err != nil {
			return err
		}
		if process.Principal.Role == identity.RoleTrustee {
			if err := transport.Sleep(ctx, roundDuration); err != nil {
				return err
			}
		}
	}
	return nil
}
