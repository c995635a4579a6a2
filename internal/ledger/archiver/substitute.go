package archiver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/archive"
)

// evidenceLifetime is how long a successful probe needs no repetition.
const evidenceLifetime = 10 * time.Second

// probeForPeers makes this node a substitute while a peer that leads can write no location, and this node has since stored
// an object of the size that the peer was refused. It returns when ctx ends.
func (archiver *Archiver) probeForPeers(ctx context.Context) {
	var successTime time.Time
	for sleep(ctx, archive.FlushInterval, nil) {
		sizeBytes := archiver.host.GetRequestedBytes()
		if sizeBytes > 0 && time.Since(successTime) < evidenceLifetime {
			continue
		}
		isWritten := sizeBytes > 0 && archiver.probeLocations(ctx, sizeBytes)
		archiver.host.SetSubstitute(isWritten)
		if successTime = (time.Time{}); isWritten {
			successTime = time.Now()
		}
	}
}

// probeLocations reports whether any working location stores sizeBytes. The first one that does ends the others' probes.
// A write that is as slow as the peer's does not count, or the leaders would circle while the archive is slow for every node.
func (archiver *Archiver) probeLocations(ctx context.Context, sizeBytes int) bool {
	ctx, cancel := context.WithTimeout(ctx, archive.ComputeProbeTimeout(sizeBytes))
	defer cancel()
	var isWritten atomic.Bool
	var probes sync.WaitGroup
	locations, working := archiver.listWorkingLocations()
	for index, target := range working.Locations {
		probes.Go(func() {
			if archiver.checkLocation(ctx, locations[index], target) == nil && target.ProbeWrite(ctx, archiver.configuration.Ledger.NodeID, sizeBytes) == nil {
				isWritten.Store(true)
				cancel()
			}
		})
	}
	probes.Wait()
	return isWritten.Load()
}
