package archiver

import (
	"context"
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
	timeout := archive.ComputeProbeTimeout(sizeBytes)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	locations, _ := archiver.listWorkingLocations()
	results := make(chan bool, len(locations))
	for _, location := range locations {
		go func() {
			results <- location.probeCalls.RunCall(ctx, location.Name, timeout, func(ctx context.Context) error {
				if err := archiver.checkLocation(ctx, location, location.Location); err != nil {
					return err
				}
				return location.ProbeWrite(ctx, archiver.configuration.Ledger.NodeID, sizeBytes)
			}) == nil
		}()
	}
	for range locations {
		select {
		case isWritten := <-results:
			if isWritten {
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
	return false
}
