package localcluster

import (
	"context"
	"fmt"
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
	admin, err := cluster.Deployment.IssueIdentity(AdminPrincipal)
	if err != nil {
		return err
	}
	ledger := ledgerclient.New(transport.NewDialer(admin, nil), cluster.ListLedgerAddresses())
	defer ledger.Close()
	response, err := ledger.UpdateNodes(ctx, request)
	if err == nil {
		_, err = ledgerclient.WaitForStatus(ctx, ledger, &pomonav1.GetStatusRequest{}, func(status *pomonav1.GetStatusResponse) error {
			return ledgerclient.CheckRebalanced(status, response.PlacementVersion)
		})
	}
	if err != nil {
		return fmt.Errorf("add %d ledger nodes: %w", len(request.AddedNodes), err)
	}
	return nil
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
