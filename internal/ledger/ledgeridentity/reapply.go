package ledgeridentity

import (
	"slices"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// IsAwaitedByPeers reports whether every other first node is running, is initialized, and has never started its replicas.
// It also requires that no group has this node as its only voter. The ledger has then committed nothing, so this node
// loses nothing if it is initialized again.
func IsAwaitedByPeers(configuration *config.Config) bool {
	settings := configuration.Ledger
	placement := settings.GetInitialPlacement()
	for _, voterIDs := range slices.Concat(placement.Shards, placement.DecisionGroups, [][]uint64{placement.Catalog}) {
		if slices.Equal(voterIDs, []uint64{settings.NodeID}) {
			return false
		}
	}
	answers := surveyConfiguredNodes(configuration)
	return answers.findStartedNode() == 0 && !slices.ContainsFunc(settings.ListInitialNodes(), func(node config.LedgerNode) bool {
		record := answers[node.ID].GetInitRecord()
		return node.ID != settings.NodeID && (record == nil || len(record.ConfirmedNonces) > 0)
	})
}

// IsUnconfirmed reports whether the node's data directory is initialized, and has never been confirmed by the first nodes.
// Its replicas have then never started.
func IsUnconfirmed(configuration *config.Config) bool {
	record, _ := readRecord(configuration)
	return record.GetNonce() != 0 && len(record.ConfirmedNonces) == 0
}
