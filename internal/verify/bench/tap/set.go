package tap

import (
	"context"
	"os"
	"sync"

	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
)

// Set is the taps of all trustees of a local cluster. The zero value is empty.
type Set struct {
	// Taps is in the order of the cluster's trustees.
	Taps    []*Tap
	serving sync.WaitGroup
}

// InsertTaps starts a tap for each trustee, and points the aggregators' configurations at them.
func (set *Set) InsertTaps(cluster *localcluster.Cluster, observer Observer) error {
	addresses := map[string][]string{}
	for index, trustee := range cluster.Trustees {
		started, err := Listen(
			Options{
				Deployment:     cluster.Deployment,
				TrusteeIndex:   index % cluster.Topology.TrusteeCount,
				TrusteeAddress: trustee.Address,
				Observer:       observer,
			},
		)
		if err != nil {
			return err
		}
		set.Taps = append(set.Taps, started)
		// Serve returns at Close. A tap that failed earlier shows as an unreachable trustee.
		set.serving.Go(func() { _ = started.Serve(context.Background()) })
		addresses[trustee.Principal.Name] = append(addresses[trustee.Principal.Name], started.GetAddress())
	}
	for _, aggregator := range cluster.Aggregators {
		loaded, err := config.Load(aggregator.ConfigPath)
		if err != nil {
			return err
		}
		loaded.Aggregator.TrusteeAddresses = addresses
		text, err := loaded.EncodeTOML()
		if err != nil {
			return err
		}
		if err := os.WriteFile(aggregator.ConfigPath, text, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// Close closes every tap.
func (set *Set) Close() {
	for _, started := range set.Taps {
		started.Close()
	}
	set.serving.Wait()
}
