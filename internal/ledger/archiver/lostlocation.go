package archiver

import (
	"context"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const (
	// lostCheckInterval separates two looks for the return of a lost location.
	lostCheckInterval = 5 * time.Second
	// firstProbeTimeout doubles with each probe that is abandoned, because that may hold a thread for good.
	firstProbeTimeout = 10 * time.Minute
)

// watchLostLocation redirects lost whenever it has its marker, until ctx ends or the settings forget it.
func (archiver *Archiver) watchLostLocation(ctx context.Context, lost *pomonav1.ArchiveLocation) {
	opened := archiver.openLocation(lost)
	if opened.openErr != nil {
		return
	}
	probeMarker := func() bool {
		markers, _ := opened.CheckMarkers(ctx, archiver.epoch.Epoch, lost.Id)
		return slices.Contains(markers.LocationIDs, lost.Id)
	}
	runProbes(ctx, probeMarker, func(hasMarker bool) bool {
		current := archiver.placements.GetPlacement()
		if hasMarker {
			// A fence beside the marker means that a restore has started from the location. Any other error is expected.
			isRedirected, err := archiver.newProtocol().RedirectLostLocation(ctx, current, lost)
			if archiver.stopIfFenced(err) == nil && isRedirected {
				archiver.logger.Info("a lost archive location has returned, and now leads a restore to the present ones", "location", lost.Name)
			}
		}
		return slices.ContainsFunc(current.Archive.FormerLocations, func(former *pomonav1.ArchiveLocation) bool { return former.Id == lost.Id })
	})
}

// runProbes passes each result of probe to handleResult, until that returns false or ctx ends. probe may block for good.
// One that hangs returns with its server, so another is needed only in case the path was mounted anew.
func runProbes(ctx context.Context, probe func() bool, handleResult func(bool) bool) {
	for timeout := firstProbeTimeout; ctx.Err() == nil; sleep(ctx, lostCheckInterval, nil) {
		results := make(chan bool, 1)
		go func() { results <- probe() }()
		select {
		case result := <-results:
			if !handleResult(result) {
				return
			}
		case <-time.After(timeout):
			timeout *= 2
		case <-ctx.Done():
		}
	}
}
