package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// WaitUntilReady waits until every running process accepts connections and the first running ledger
// nodes report the cluster ready, with no replica still recovering. It fails at once if a process
// fails. Paused processes must be resumed first.
func (cluster *Cluster) WaitUntilReady(ctx context.Context) error {
	admin, err := cluster.Deployment.IssueIdentity(AdminPrincipal)
	if err != nil {
		return err
	}
	dialer := transport.NewDialer(admin, nil)
	httpClient := dialer.NewControlClient(transport.Peer{Role: identity.RoleLedger})
	defer httpClient.CloseIdleConnections()

	policy := transport.RetryPolicy{
		MaxDelay:       100 * time.Millisecond,
		AttemptTimeout: 10 * time.Second,
		IsRetryable:    func(error) bool { return cluster.CheckProcesses() == nil },
	}
	// A status costs a call to every node, so asking all would be quadratic.
	const maxStatusCount = 7
	for _, process := range cluster.ListProcesses() {
		if _, isRunning := process.GetPID(); !isRunning {
			continue
		}
		err := transport.Retry(ctx, policy, func(ctx context.Context) error {
			if process.Principal.Role == identity.RoleLedger && process.Index < maxStatusCount {
				return cluster.checkLedgerNode(ctx, httpClient, process)
			}
			conn, err := dialer.DialTLS(ctx, process.Address, transport.Peer{Role: process.Principal.Role, Name: process.Principal.Name})
			if err != nil {
				return err
			}
			return conn.Close()
		})
		if err != nil {
			if failure := cluster.CheckProcesses(); failure != nil {
				return failure
			}
			return fmt.Errorf("%s is not ready; see %s: %w", process.Name, process.LogPath, err)
		}
	}
	return cluster.CheckProcesses()
}

func (cluster *Cluster) checkLedgerNode(ctx context.Context, httpClient *http.Client, node *Process) error {
	client := pomonav1connect.NewLedgerServiceClient(httpClient, transport.FormatURL(node.Address), transport.NewClientOptions())
	status, err := client.GetStatus(ctx, &pomonav1.GetStatusRequest{})
	if err != nil {
		return err
	}
	for _, group := range status.Groups {
		if group.LeaderNodeId == 0 {
			return fmt.Errorf("group %d of kind %s has no leader", group.Index, group.Kind)
		}
		if slices.ContainsFunc(group.Replicas, func(replica *pomonav1.ReplicaStatus) bool {
			_, isRunning := cluster.LedgerNodes[replica.NodeId-1].GetPID()
			return replica.Recovering || (isRunning && !replica.Reachable)
		}) {
			return fmt.Errorf("group %d of kind %s has a recovering replica", group.Index, group.Kind)
		}
	}
	if !status.Ready && len(cluster.Aggregators) > 0 {
		return errors.New("status is not ready, although every group has a leader")
	}
	return nil
}
