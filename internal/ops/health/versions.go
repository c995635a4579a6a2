package health

import (
	"fmt"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/callerversion"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// ServerVersion is the version of one server's binary.
type ServerVersion struct {
	Principal string `json:"principal"`
	Version   uint32 `json:"version"`
}

// addVersions lists the version of each server that is running, and reports an unfinished upgrade.
func (report *Report) addVersions(status *pomonav1.GetStatusResponse) {
	report.ClusterVersion, report.ServerVersions = clusterversion.Normalize(status.GetClusterVersion()), []ServerVersion{}
	for _, node := range status.GetNodes() {
		if node.Reachable {
			name := identity.NewLedgerPrincipal(node.Id).String()
			report.ServerVersions = append(report.ServerVersions, ServerVersion{name, clusterversion.Normalize(node.Version)})
		}
	}
	report.isUpgradePending = len(report.ServerVersions) > 0 &&
		!slices.ContainsFunc(report.ServerVersions, func(node ServerVersion) bool { return node.Version <= report.ClusterVersion })
	for _, server := range status.GetServerVersions() {
		report.ServerVersions = append(report.ServerVersions, ServerVersion{server.Principal, server.Version})
	}
	if report.ClusterVersion < clusterversion.MinCompatible {
		report.addRoundProblem("the cluster version is %d, and rises to %d once every ledger node is upgraded and running",
			report.ClusterVersion, clusterversion.Current)
	}
	for _, server := range report.ServerVersions {
		// A role that this binary does not know has no minimum.
		principal, _ := identity.ParsePrincipal(server.Principal)
		if minVersion := callerversion.GetMinVersion(principal.Role, report.ClusterVersion); server.Version < minVersion {
			report.addWarning("Server %s has version %d and is refused: upgrade it to version %d.",
				server.Principal, server.Version, minVersion)
		}
	}
}

// CheckUpgrade fails if every reachable ledger node is upgraded, but the cluster version has not followed. An upgraded
// aggregator would then take no lease.
func (report *Report) CheckUpgrade() error {
	if !report.isUpgradePending {
		return nil
	}
	var awaitedIDs []uint64
	for _, node := range report.Nodes {
		if !node.IsReachable && (node.State != "draining" || node.ReplicaCount > 0) {
			awaitedIDs = append(awaitedIDs, node.ID)
		}
	}
	if len(awaitedIDs) == 0 {
		return fmt.Errorf("the cluster version is still %d", report.ClusterVersion)
	}
	return fmt.Errorf("the cluster version stays %d until the ledger nodes %s are upgraded and running, or you run 'pomona node remove %[2]s'",
		report.ClusterVersion, formatNodeIDs(awaitedIDs))
}
