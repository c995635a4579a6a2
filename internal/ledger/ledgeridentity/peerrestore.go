package ledgeridentity

import (
	"context"
	"slices"
	"sync"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// FindPeersRestoreID returns the latest restore ID among the other configured nodes that answer.
func FindPeersRestoreID(ctx context.Context, configuration *config.Config) string {
	dialer, restoreIDs := configuration.NewDialer(), make([]string, len(configuration.Ledger.Nodes))
	var running sync.WaitGroup
	for position, node := range configuration.Ledger.Nodes {
		if node.ID != configuration.Ledger.NodeID {
			running.Go(func() {
				response, _ := fetchIdentity(ctx, dialer, node.ID, node.Address)
				restoreIDs[position] = response.GetRestoreId()
			})
		}
	}
	running.Wait()
	return slices.Max(restoreIDs)
}
